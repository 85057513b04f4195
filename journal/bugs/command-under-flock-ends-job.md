# Command under flock ends job

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program runs under `flock FILE` and inherits its descriptor, and the job writes that file.

## Cause

That descriptor is read-only, and refers to the original, so a read would miss the write.

## Fix

Open, and not attempted. `flock --close` avoids it.

## Cost

None.

## Test

Case `command-under-flock-ends-job`, which is expected to fail.
