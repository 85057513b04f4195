# Sticky directory removal ends job

## Found by

Tester of outside interfaces and permissions.

## Symptom

in a group's directory with the sticky bit, an ordinary user's program tries to remove another user's file, and ignores
the error. No failure.

Expected: unlink gives EPERM, and the job succeeds, as under mpiexec. Got: unlink succeeds, the publication then fails
with "cannot move a file to ...: Operation not permitted", the status is 1, and the result is not published.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/staging/src/workspace.rs, stage_parent, and path_calls.rs, remove_entry, check only the directory's write
permission, not the sticky bit's rule of ownership.

## Fix

`check_sticky_bit` refuses the removal, the rename and the replacement with `EPERM`. A `chmod` or `utimensat` of another user's
file still succeeds in the job, and is not published.

## Cost

One lookup of the parent per removal or rename, unless the user is root. Counted.

## Test

Case `sticky-directory-removal-ends-job`.
