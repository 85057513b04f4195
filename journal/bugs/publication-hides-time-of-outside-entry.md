# Publication hides time of outside entry

## Found by

Design review, then a tester.

## Symptom

Another process adds an entry to a directory while an epoch that changes this directory is published. The program later
compares the directory's time with an older marker.

Expected: the directory is newer. Got: it is older for the program, with status 0. After the job the time is right.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`PublishingLock::record_directory_time` takes any time at the end of a publication for its own (by reading).

## Fix

The publisher sums a hash of the names and inode numbers that the epoch does not change, before the first step and after
the last (`OtherEntries`). If the sums differ, the directory's time counts as another process's.

A directory above 128 KiB is not listed, since each epoch would cost time in proportion to all earlier output. An entry
that comes and goes within one publication is missed too.

## Cost

Counted: one listing per changed directory and ancestor below the launch directory, and a second if its time has
changed.

## Test

Case `publication-hides-time-of-outside-entry`.
