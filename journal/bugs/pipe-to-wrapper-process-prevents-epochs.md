# No epoch is saved with `model 2> >(cat)` or a full pipe on stdin

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

A pipe whose other end is open in another process refuses every cut.

## Fix

Open; nothing was built. No image holds that process. A repeated `tee` would lack the earlier bytes, and a repeated producer would send
them again, so accepting the cut would give wrong results. A fix must record all that passes through the pipe.

## Test

Case `pipe-to-wrapper-process-prevents-epochs`, which is expected to fail.
