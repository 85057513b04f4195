# Link to moved directory ends job

## Found by

Tester of the clients.

## Symptom

The user moves the output directory elsewhere and leaves a symbolic link (`mv output archive; ln -s archive output`),
the usual remedy for a filling quota, while the program has no file open in it but has created one since the last epoch.
No fault. With only an unpublished append to an old file, the job rolls back and is right.

Expected: status 0 and the new file in the moved directory, as under mpiexec. Got: status 1, "output was changed from
outside the job: expected a directory, not a file or a link". The same with periodic epochs.

Frequency: 3 of 3; control 0 of 1.

## Cause

no seal validates the published parents of a new name, so the epoch is committed, and `make_directory`
(publisher/src/change_writer.rs) then reports damage. An unpublished removal or rename of a file in it is dropped with
status 0, so that file stays. Without the link, the same gap recreates `output` silently with only the new files, while
the rest is in the moved directory.

## Fix

A seal rolls the job back if an ancestor of a changed name was published as a directory and is now a link or a file.

A directory that is just gone is still created again for the new files. After a rollback the program's creation would
fail, although it has succeeded before the user's move.

## Cost

Counted: one lookup per ancestor of the changed names and seal.

## Test

Case `link-to-moved-directory-ends-job`.
