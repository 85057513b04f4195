# Long path fails in staged directory

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

A path is so close to 4,096 bytes that the staging directory's path does not fit before it. The call gets
`ENAMETOOLONG`.

## Cause

The agent and the publisher use absolute paths.

## Fix

Open, and not attempted. All their calls would need directory descriptors.

## Cost

None.

## Test

Case `long-path-fails-in-staged-directory`, which is expected to fail.
