# `launch-directory-chmod-ignored`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of outside-paths-wrong-errno.
- Class: wrong result. Priority: P2. Promise: the behaviour of mpiexec.
- Trigger: chmod on the launch directory must change its mode. CONTROL=1 changes a subdirectory.
- Expected mode 700; chmod succeeds and the mode stays 755.
- Cause: see journal/bugs/outside-paths-wrong-errno.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

The launch directory's attributes are staged and published like those of any directory, once the program changes one. Applying the
call at once was rejected, since a rollback would not undo it. With `--output-directory`, neither directory changes.

## Cost

One marker lookup for each `stat` of the launch directory; not measured.

## Test

Case `launch-directory-chmod-ignored`.
