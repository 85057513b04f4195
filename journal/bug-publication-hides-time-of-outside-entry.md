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

Open. The finder proposes: List the directory before and after, and set `outside_time` if an entry differs that no
change explains.

## Test

Case `publication-hides-time-of-outside-entry`, which is expected to fail.
