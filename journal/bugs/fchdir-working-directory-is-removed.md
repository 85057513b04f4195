# Fchdir working directory is removed

## Found by

Tester of fixes.

## Symptom

mkdir("run"), open, fchdir, close. More than 30 s later the program creates a file by a relative path. No fault.

Expected: the file is created, as with `chdir` and on 4d09dfa5. Got: ENOENT, so an ordinary program fails. An `fchdir`
back to the launch directory is not affected.

Frequency: 5 of 5; control 0 of 2; 4d09dfa5 0 of 2.

## Cause

After `fchdir`, the working directory is the view in RAM. `release_roots` (staging/src/listings.rs) removes expired views
that no process holds, and `list_held_roots` only looked at descriptors.

## Fix

The working directory of each thread of any process also holds its view; see
[staging-footprint-design.md](../staging-footprint-design.md).

## Cost

A search for holders lists each process's threads and reads one link for each. Counted, not measured.

## Test

Case `fchdir-working-directory-is-removed`.
