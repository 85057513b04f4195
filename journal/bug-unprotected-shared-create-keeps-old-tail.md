# `unprotected-shared-create-keeps-old-tail` (open)

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of unprotected-shared-append-overwrites.
- Class: wrong result. Priority: P1. Promise: A10.
- Trigger: Under mpiexec, RESPARE_OUTPUT_CREATE | RESPARE_OUTPUT_SHARED must replace a longer, older file. CONTROL=1 runs
- the program under respare.
- Expected 16 bytes; got 1000.
- Cause: see journal/bug-unprotected-shared-append-overwrites.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

None has been attempted.

## Test

Case `unprotected-shared-create-keeps-old-tail`, which is expected to fail.
