# Forced cut reduces with default rounding

## Found by

Tester of MPI.

## Symptom

a program with flush-to-zero or a directed rounding mode begins `MPI_Iallreduce`, and then makes no MPI call until a cut
is forced.

Expected: the bits of `mpiexec`: `0x1.0000000000001p+0` with `FE_UPWARD`, and `0x0p+0` with flush-to-zero. Got: status 0
with `0x1p+0` and `0x0.8p-1022`.

Frequency on 4d09dfa5: 12 of 12 (both modes, with all five MPIs); control 0 of 1.

## Cause

`image/src/forced_cut.rs` `serve_forced_cut` runs in a signal handler, which the kernel starts with the default MXCSR
and x87 control word. The negotiation tests the active requests there, so the library adds in that mode.

## Fix

`serve_forced_cut` loads MXCSR and the x87 control word from the signal's context, with all exceptions masked.
See [the design](../cut-effects-design.md).

## Cost

Two instructions per forced cut.

## Test

Case `forced-cut-reduces-with-default-rounding`.
