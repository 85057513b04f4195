# `removed-hard-link-loses-write`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of existing-hard-link-split.
- Class: wrong result. Priority: P1. Promise: the behaviour of mpiexec.
- Trigger: The program rewrites a file that has a second hard link, and removes it in the same epoch. The other name must
- have the new content. CONTROL=1 omits the removal.
- Expected the new content in `latest`; got status 0, and no name has the new content.
- Cause: see journal/bugs/existing-hard-link-split.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

See journal/bugs/renamed-hard-link-keeps-old-content.md.

## Cost

See there.

## Test

Case `removed-hard-link-loses-write`.
