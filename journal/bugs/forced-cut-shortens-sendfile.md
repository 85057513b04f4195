# Forced cut shortens sendfile

## Found by

Tester of MPI.

## Symptom

in a phase without MPI calls, rank 0 copies a restart of 64 MiB with one `sendfile` or `copy_file_range`, and a cut is
forced.

Expected: the call copies all bytes, as under `mpiexec` and without forced cuts. Got: it returns early (16842752 and
4456448 bytes). A program that does not loop publishes a truncated copy with status 0, and one that checks the count
fails.

Frequency on 4d09dfa5: 6 of 6 (each call three times); control 0 of 2.

## Cause

the kernel ends these calls at any pending signal. `image/src/interpose/sockets.rs` continues `write`, `writev` and the
sends after the suspension signal, but not these two.

## Fix

`sendfile`, `copy_file_range`, `getrandom` and reads of memory devices continue after a suspension, like `write`. A copy
to a pipe and `splice` do not: a full or empty pipe shortens them anyway, and continuing could block.
See [the design](../cut-effects-design.md).

## Cost

One `fstat` per call that a suspension has shortened. Counted, not measured.

## Test

Case `forced-cut-shortens-sendfile`.
A variant for `getrandom` passed without the fix in its one run, so it was dropped, and that call has no test.
