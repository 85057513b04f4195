# `written-hard-links-fail-after-rename`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of existing-hard-link-split.
- Class: loud failure. Priority: P2. Promise: the behaviour of mpiexec.
- Trigger: The program appends to both hard links of a file, and renames one. The job must succeed as under mpiexec.
- CONTROL=1 omits the rename.
- Expected status 0 and both records; got status 1.
- Cause: see journal/bugs/existing-hard-link-split.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

See journal/bugs/renamed-hard-link-keeps-old-content.md.

## Cost

See there.

## Test

Case `written-hard-links-fail-after-rename`.
