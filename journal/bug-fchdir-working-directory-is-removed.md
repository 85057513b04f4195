# Fchdir working directory is removed

## Found by

Tester of fixes.

## Symptom

mkdir("run"), open, fchdir, close. More than 30 s later the program creates a file by a relative path. No fault.

Expected: the file is created, as with `chdir` and on 4d09dfa5. Got: ENOENT, so an ordinary program fails. An `fchdir`
back to the launch directory is not affected.

Frequency: 5 of 5; control 0 of 2; 4d09dfa5 0 of 2.

## Cause

(by reading) The working directory is then the view in RAM. `release_roots` (staging/src/listings.rs) now removes whole
views, and `list_held_roots` only looks at descriptors, not at /proc/PID/cwd. A superseded view goes after 2 s.

## Fix

Open. The finder proposes: Count each process's (and thread's) working directory as a holder, or let `fchdir` enter the
directory that `chdir` would.

## Test

Case `fchdir-working-directory-is-removed`, which is expected to fail.
