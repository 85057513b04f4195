# `verify-changes-unprotected-file`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of verify-changes-unstaged-files.
- Class: wrong result. Priority: P1. Promise: T15.
- Trigger: `verify --method kill` must not change the user's file in an --unprotected-directory, to which the program
- appends. With CONTROL=1 the file is in the launch directory.
- Expected an unchanged file; each run appends to it.
- Cause: see journal/bugs/verify-changes-unstaged-files.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

See journal/bugs/verify-changes-temporary-file.md.

## Cost

See there.

## Test

Case `verify-changes-unprotected-file`.
