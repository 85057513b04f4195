# `directory-rename-from-temporary-gives-exdev` (open)

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of outside-paths-wrong-errno.
- Class: loud failure. Priority: P2. Promise: the behaviour of mpiexec.
- Trigger: A directory must be renamable from a temporary directory into the launch directory of the same file system, and
- in the other direction. The launch directory's parent is temporary. CONTROL=1 renames within the launch directory.
- Expected success; got EXDEV in both directions.
- Cause: see journal/bug-outside-paths-wrong-errno.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

None has been attempted.

## Test

Case `directory-rename-from-temporary-gives-exdev`, which is expected to fail.
