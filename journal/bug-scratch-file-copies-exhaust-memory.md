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

Open. The finder proposes: make the content pieces of the image, read in place, or check the budget first. A restore has
three such copies too (`ImageTrailer::read_with_packing`, `receive_memory`), and `read_missing_launches` has two in the
agent.

## Test

Case `scratch-file-copies-exhaust-memory`, which is expected to fail.
