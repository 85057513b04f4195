# Restore enters replacement of working directory

## Found by

Tester of the clients.

## Symptom

A rank works in a subdirectory that has existed before the job. The user renames it and creates another under its name.
The running rank follows its directory, as under mpiexec (the control). A node dies before the next epoch.

Expected: the restored rank is in its own directory, or the job stops. Got: status 0 and no warning; it reads the other
experiment's input and overwrites its result. Without a new directory the job ends with status 2, "cannot return to the
working directory".

Frequency: 3 of 3; control 0 of 1.

## Cause

the restore returns to the working directory by its path at the cut, and checks no identity, as it does for an input.
working-directory-misses-user-rename needs no fault, and concerns staged directories.

## Fix

Open. The finder proposes: Save the directory's inode number and birth time in the image, and fail the restore if the
path leads elsewhere.

## Test

Case `restore-enters-replacement-of-working-directory`, which is expected to fail.
