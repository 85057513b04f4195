# An unexported file system hides a staged file

## Found by

Tester of files.

## Symptom

`exportfs -ua` on NFS 4.1 gives `EACCES`. With that error from a FUSE mount, the rank's `fopen` of its own file failed,
and the job succeeded with a wrong result.

## Cause

`EACCES` always counted as the program's own error.

## Fix

For a call, the mount probe and a rank's start, it is an outage if the file system refuses `statfs` too, which needs no permission. It was not run on NFS again. An
outage that ends between the two calls is still missed.

## Cost

One `statfs` per `EACCES`.

## Test

Case `unexported-file-system-hides-staged-file`.
