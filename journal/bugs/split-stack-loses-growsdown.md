# A split stack stops growing after a restore

## Found by

Tester of images.

## Symptom

After `mlock` or `madvise` on a part of the main stack and one kill, the job died when the stack grew.

## Cause

The kernel names only the top part `[stack]`, and the others were restored without `MAP_GROWSDOWN`.

## Fix

A cut asks the kernel for each anonymous mapping: `mprotect` with the present protection and `PROT_GROWSDOWN` succeeds
only for such a mapping. That covers a program's own `MAP_GROWSDOWN` too.

## Cost

One system call per anonymous mapping and cut.

## Test

Case `split-stack-loses-growsdown`.
