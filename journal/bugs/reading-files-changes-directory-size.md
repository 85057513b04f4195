# Reading files enlarged their directory

## Found by

Tester of the clients.

## Symptom

`tar c results` failed with "file changed as we read it": on tmpfs without a fault, and on ext4 after a restore if the
names exceed one block. A repeated wrapper that archived a directory on a second file system ended the job.

## Cause

A read of a published file makes a working copy in the staged directory. The marker `KEY.times` hid the new times, but
not the new `st_size`, which `tar` compares too.

## Fix

The marker and the reply to the preloaded library also hold the size, which `stat` and `statx` show together with the
times. `st_blocks` is still that of the staged directory.

## Cost

One more number in the marker and in the reply; not measured. The marker does not outlive its generation.

## Test

Case `reading-files-changes-directory-size`.
