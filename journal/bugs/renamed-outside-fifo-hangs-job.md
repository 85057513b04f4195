# A renamed FIFO outside the launch directory hung the job

## Found by

A tester.

## Symptom

The job never ended once the program had renamed such a FIFO, or its directory. Staging the renames of FIFOs caused this regression.

## Cause

The seal copied the original for a repeated initialization, and blocked in `open`.

## Fix

Only a regular file is copied. A special file is kept as a hard link, or as an empty placeholder if it is on another file system.

## Cost

None.

## Test

Case `renamed-outside-fifo-hangs-job`.
