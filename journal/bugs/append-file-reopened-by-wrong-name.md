# A renamed AppendFile was continued under the wrong name

## Found by
tester of the C, Fortran and Rust APIs

## Symptom
After a node kill, rows of a renamed log were lost or went to a new file, with status 0.

## Cause
A rollback in place reopened the lost generation's last name, and a new process kept the name from `create_state`.

## Fix
A cut saves the names of held files that differ from their initial ones, in an extra region. The first checkpoint call of a resumed rank reopens each descriptor under the saved name, or else the initial one. Refusing renamed files would have ended programs that work today.

For several files with one name, see append-files-with-one-name-end-job.md.

## Cost
One readlink per held file at a cut; a snapshot has one more region after a rename.

## Test
The case `append-file-reopened-by-wrong-name`.
