# Copy from descriptor link of staged file fails

## Found by

Tester of fixes.

## Symptom

No fault. 'cp /dev/stdin copy < source' or 'install /dev/fd/3 copy 3< source', where the job has written source.

Expected: A copy. Got 'skipping file /dev/stdin, as it was replaced while being copied', status 1 of that command, and
no file.

Frequency: 4 of 4; control 0 of 1. 4d09dfa5 and 1c3bbe16 have it too..

## Cause

`stat` through `/dev/stdin` or `/dev/fd/N` looked only among the descriptors that the process had opened or inspected,
so it gave the kernel's numbers for an inherited one. `fstat` asks the agent.

## Fix

`stat` of a descriptor's link gives the numbers that `fstat` of that descriptor does.

## Cost

Counted: one request for the first such call on an inherited descriptor.

## Test

Case `copy-from-descriptor-link-of-staged-file-fails`.
