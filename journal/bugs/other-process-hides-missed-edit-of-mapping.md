# Another process hides a mapping's missed edit

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

Rank 0 reads a mapped file after the user's edit, and rank 1 then opens that file. The job printed the old bytes, with
status 0.

## Cause

The open refreshed the working copy, and only the caller's mappings were checked before that.

## Fix

The mappings of all processes of the host are checked before a refresh, and a missed edit rolls the job back. Left: a
mapping on another host than that of the refreshing call.

## Cost

Counted: one read of `/proc/PID/maps` per process of the host, for each edit of a file that has a working copy.

## Test

Case `other-process-hides-missed-edit-of-mapping`.
