# Packed restart files exceeded `ulimit -f`

## Found by

A tester.

## Symptom

With 1,000 restart files of 40 kB and a hard limit of 32 MiB, the parity nodes left with `File too large`, and one crash
gave status 3.

## Cause

7d7e10f6 moved short parity segments from the heap into one memfd. A rebuild packs small restart files in the same way.

## Fix

Both stay on the heap if the memfd would exceed the limit.

## Cost

Under such a limit, the heap can keep the pages of superseded files.

## Test

The case `packed-restart-files-exceed-file-size-limit`.
