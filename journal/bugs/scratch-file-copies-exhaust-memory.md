# Scratch file copies exhaust memory

## Found by

Tester of memory.

## Symptom

No fault. The state is in a scratch file (here a shm_open segment) of 23% of the node's memory.

Expected: epochs, as for the same state in anonymous memory. Got: the OOM killer ends a rank in every cut, also in
blocking mode, and the job ends with status 2.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

lower-half/src/image.rs `capture_process` holds the content three more times on the rank's heap: `read_content` in
kernel-state/src/descriptors/scratch/content.rs, the serialized `process`, and `ImageTrailer::encode`. That precedes
`CutPrepared`, so no budget check sees it.

## Fix

The bytes of scratch files lie before the trailer instead of inside it, so neither serialization copies them, and the agent does
not read them. A cut and a restore hold one copy beside the file, which is what the budget assumes. They now count as state in the events.

## Cost

None. With several scratch files, each but the longest exists twice for a moment.

## Test

The case `scratch-file-copies-exhaust-memory`.
