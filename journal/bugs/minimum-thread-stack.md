# A small thread stack overflows in a restore

## Found by

Acceptance checks.

## Symptom

A thread with 16 KiB of stack had a SIGSEGV in most restores, and the job ended.

## Cause

The suspension, the check of the registers and the cut itself ran on the program's stacks.

## Fix

They run on temporary stacks in an address range of their own. Only the kernel's signal frame remains on a suspended
thread's stack, as for any signal.

## Cost

One `mmap` and `munmap` per thread and cut, and a few pages per thread in an image.

## Test

Case `minimum-thread-stack`.
