# With regions, a C++ stream of stdin has one byte available, and is 15 times slower

## Found by

Tester of the fixes to ranks and hard links.

## Symptom

A regions program opens `std::ifstream("/dev/stdin")` in its initialization, calls `peek`, and takes the available bytes with `readsome`. There is no fault.

Promise: no wrong result. The standard allows the short count, but the pipe of `mpiexec` gives all 4 bytes.

Expected: `viscosity=250`. Got: `viscosity=2`, status 0 and no warning. `in_avail` is 1 too. Also, a job that parses 23 MB of stdin with `>>` in its
initialization took 20.1 s instead of 1.4 s.

Frequency: every run. The control, which opens the input by name, passes. This is a regression of 5b9f1866: the build before it and 4d09dfa5 pass.

## Cause

`preload/staging/src/descriptors/stdin.rs` `limit_read_size` shortens each refill to one byte, also for a stream that is closed before the first
checkpoint call, which the audit need not see. By its code it also applies to the other ranks of an image job under Slurm, whose stdin is a file,
although images have no audit.

## Fix

The short reads are undone, so [the older bug](regions-restore-rereads-cpp-stdin-buffer.md) is open again. This one needed no fault.

## Test

Case `regions-cpp-readsome-returns-one-byte`.
