# Second mount remount during publication ends job

## Found by

Design review, then a tester.

## Symptom

The program's open log links to a second shared file system, which the worker's host unmounts for 1.5 s during a
publication.

Expected: the job finishes, as it did after the same remount of the launch directory (1 of 1). Got: it fails with a
false reason: rank 0 holds the log "open for writing while another node renames it".

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

No probe tests the second mount, so `check_renamed_files` (staging/src/client.rs) takes the absent working copy for a
rename (inferred from the message).

## Fix

`check_mount`, and the probe that precedes the report of an error, also test the remote staging directories. One that is
absent while its recorded mount point is no mount is a fault of the node. See
[file-errors-design.md](../file-errors-design.md).

## Cost

Counted: one listing per seal, and one lookup per call and remote staging directory.

## Test

The case `second-mount-remount-during-publication-ends-job`.
