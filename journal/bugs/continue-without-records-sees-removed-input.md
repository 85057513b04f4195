# `--continue` sees a removed input once `.respare` is lost

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

A job removes its cold-start flag. After `cp -a output/* NEW`, which omits `.respare`, the next job sees that flag again.

## Cause

The launch directory never changes, and only `.respare` records a removal.

## Fix

Open; no fix is possible in that copy. It equals the output of a job that has not removed the flag, which must continue. A record
outside `.respare` would be a file that a plain run does not leave.

## Cost

None.

## Test

Case `continue-without-records-sees-removed-input`, which is expected to fail.
