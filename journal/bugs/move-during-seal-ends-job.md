# A move of the launch directory during a seal ends the job

## Found by

CI: `moved-launch-directory-ends-job` failed with another symptom than its expected one.

## Symptom

The job ends at once with "cannot write .../code/list-ID: No such file or directory". After a move at any other time, it waits for the directory's return.

## Cause

`check_mount` runs before each seal and call. A move or an unmount after it gave `ENOENT`, which counted as fatal.

## Fix

After `ENOENT` in a command or a round, the output thread checks the mount again, and ends only the generation if that is gone.

## Test

The case `move-during-seal-ends-job`, whose preloaded library renames the directory at that write.
