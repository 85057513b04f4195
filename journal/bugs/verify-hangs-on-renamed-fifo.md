# `verify` hung on a renamed FIFO

## Found by

A tester.

## Symptom

`verify` never ended if the program renamed a FIFO. Staging the renames of FIFOs caused this regression.

## Cause

The comparison opened the published FIFO to read it.

## Fix

Of a special file, only the type and the mode are compared.

## Cost

None.

## Test

Case `verify-hangs-on-renamed-fifo`.
