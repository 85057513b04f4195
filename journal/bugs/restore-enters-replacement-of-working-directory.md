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

An image holds the file handle of its working directory and of each open directory, unless a rollback can create that again (`directory_identity.rs`). If the path has another handle, the
restore enters the sibling that has the saved one, or stops. Handles are compared on one host and device, and on NFS, Lustre, GPFS and Ceph. Inode numbers were rejected: they are reused, and not every file system has birth times.

Left: other file systems without handles or across hosts, the launch directory itself, and the program of a rank with regions.

## Cost

Counted: three system calls per such directory and cut.

## Test

Case `restore-enters-replacement-of-working-directory`. It no longer accepts a stop.
