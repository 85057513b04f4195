# `paused-publisher-repeats-writes-to-removed-link`

## Found by

A tester of the fix of `removing-all-hard-links-ends-restore`.

## Symptom

A rank keeps writing an open file after removing its hard links. If the publishing node pauses, the restored file has
repeated records, a remaining link never gets the later writes, and the status is 0. With all links removed, release 0.3.0
kept the file in the image and was right.

## Cause

From reading: the successor replaces the private link with a copy (`detach_file`), and later rounds look for the old inode.

## Fix

A restored rank's path has the old inode number. The agent takes the file that the private link of that number is now, and
goes on under that file's number. The remaining links get the same copy; see `lost-publisher-truncates-other-links.md`.
An earlier stopgap failed the restore with `ESTALE`.

## Cost

One marker per such restore.

## Test

Case `paused-publisher-repeats-writes-to-removed-link`.
