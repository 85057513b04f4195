# The logs of appends filled the temporary directory

## Found by

A tester.

## Symptom

A job that appended to many temporary files kept a second copy of those bytes in `.respare-undo-JOB` until it ended, also after it had
removed the files. 0ff85c6 had no such logs.

## Cause

A file's old logs were removed only when the rank appended to that file again in a later epoch.

## Fix

After each cut, a rank's logs of the epochs before the published one are removed. A removal, rename or rewrite of a file empties its
logs, and ends their recording for that epoch, since a rollback then restores the whole file.

Left: the appends to an existing file take twice their space until a later epoch is published, up to 16 MiB per file, rank and epoch.
`verify` keeps the logs of the user's files until the run ends.

## Cost

One more directory lookup at the first rewrite of a temporary file in each epoch. Not measured.

## Test

Case `append-logs-fill-temporary-directory`.
