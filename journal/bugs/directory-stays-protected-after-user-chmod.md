# Directory stays protected after user chmod

## Found by

Tester of fixes.

## Symptom

The user write-protects a published directory, and the program sets its time. After the user's `chmod 755`, the program
still gets `EACCES`, and the job's end sets mode 555.

## Cause

The fix of [write-protected-directory-is-removed.md](write-protected-directory-is-removed.md) recorded the
user's mode, and any change of attributes gave it to the working copy, so the seal took it for the program's.

## Fix

The flag `protected` says that a recorded mode is another process's. A change of the directory's attributes then drops
it.

## Cost

The program's `touch` or `chown` of such a directory ends the user's protection, since the agent cannot tell those calls
from a `chmod`.

## Test

Case `directory-stays-protected-after-user-chmod`.
