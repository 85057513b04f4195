# A rename in an epoch without a replay detaches another writer

## Found by

The list of known issues; reproduced by a developer.

## Symptom

The program renames a log in an epoch whose journal overflows. A later write through another process's descriptor is lost.

## Cause

Only the journal relates the two names.

## Fix

Fixed for an unchanged file: without a replay, the publisher finds the source by its length and time among the files that the epoch unlinks, compares
the content, and links it as a replay does.

Open for a file that the epoch also changes, one in a renamed directory, and two files with equal lengths and times.

## Cost

On a network file system, such an epoch reads up to 256 MiB of renamed files.

## Test

`appender_follows_a_rename_in_an_epoch_without_a_replay`, with a crash at each fault point. The case `rename-without-replay-detaches-writer` has a changed file, and is expected to fail.
