# A touch of another user's file ends the job at the next write

## Found by

The case `chmod-of-foreign-file-succeeds`, which failed in 1 of 10 runs.

## Symptom

The program touches another user's writable file, and appends to it soon after the next checkpoint. The job ended with
status 1, "was changed from outside the job". The build before that case's fix does so too.

## Cause

The publisher cannot set the time of such a file, and recorded its revision only after a write. The next change expected
the time of the touch.

## Fix

The revision is also recorded after a change of only the attributes, if the file is one that the job knows.

## Cost

One marker per such change.

## Test

Case `touch-of-foreign-file-ends-job`.
