# `read-after-restore-sees-rewritten-input` (open)

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of reinitialization-reads-changed-input.
- Class: wrong result. Priority: P0. Promise: B11, A13.
- Trigger: With regions, the initialization reads a parameter after respare_restore. The program later rewrites that file
- for the next job, so a repeated initialization must still read the first version. CONTROL=1 kills no node.
- Expected damping=0.99; got status 0 and the next job's value.
- Cause: see journal/bug-reinitialization-reads-changed-input.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

None has been attempted.

## Test

Case `read-after-restore-sees-rewritten-input`, which is expected to fail.
