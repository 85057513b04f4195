# A log that was moved before its publication ended the job

## Found by

The developer of [the fix for moved logs](move-of-closed-log-ends-job.md).

## Symptom

The user rotated a closed log between a checkpoint and its publication. The job ended with status 1.

## Cause

The patch found no file, or logrotate's new one. The epoch is saved, so no rollback can repeat the writes.

## Fix

Those writes have preceded the rename, so they belong in the renamed file. A plan now ends with the inode numbers of the closed
files that it patches. If a publication fails and such a file has lost its name, the publisher searches its mount for that inode
and revision, records the new name, and repeats the publication with it. The revision alone would confuse the logs of two ranks.
Publishing the appended bytes as a new file was rejected: it needs a rollback afterwards, and other offsets in every step.

Left: a log that is removed, compressed, emptied or moved to another file system in that time, or that the search does not find
in 5 s; an epoch without a replay.

## Cost

Per epoch, one lookup on worker 0, and one `stat` per patched, closed file on its worker. Earlier releases' plans have no such
field, and are still read.

## Test

The case `log-moved-before-publication-ends-job`, and `appends_follow_a_log_that_is_rotated_before_their_publication` with a
crash at each fault point.
