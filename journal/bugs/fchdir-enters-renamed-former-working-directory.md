# Fchdir enters renamed former working directory

## Found by

Tester of fixes.

## Symptom

no fault. The program creates `experiment`, enters it and leaves it. After the publication the user runs `mv experiment
archive; mkdir experiment`. The program writes a file in the new directory, and enters that by `fchdir` (`find -execdir`
does too, and read the archive's file in a separate run).

Expected: it uses the new `experiment`. Got: status 0, and it has overwritten `archive/result`.

Frequency: 4 of 4; control 0 of 1; 1c3bbe16 0 of 2; 4d09dfa5 0 of 1.

## Cause

`find_renamed_base` (staging/moved_working_directories.rs) keys the marker by name only. The marker outlives the stay in
the directory, so every later process whose working directory is a working copy of that name is sent to the old inode.
Only a `chdir` to an unpublished directory resets it. Conversely, such a reset by rank 1 (`mkdir experiment; chdir
experiment`) ends the redirection of a rank 0 that is still in the old one.

## Fix

The change that caused it is undone; see
[working-directory-misses-user-rename.md](working-directory-misses-user-rename.md).

## Cost

`working-directory-misses-user-rename` is open again.

## Test

Case `fchdir-enters-renamed-former-working-directory`.
