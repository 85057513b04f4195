# A brief remount hid a rank's own file

## Found by

Tester of the parent fix.

## Symptom

`fopen` failed for an unpublished file, and the job succeeded with a wrong result.

## Cause

After the lazy unmount, `getcwd` gave `(unreachable)`, so the rank's relative paths were never staged again. During the
outage, an absent working copy also passed for an absent file.

## Fix

The agent now gets such calls. Before each call and seal it checks the staging directory and its own working directory.
If one is gone, the call waits and the generation rolls back, and the agent enters the launch directory again. Checking
only the staging directory did not help, since no call arrived.

Left: the mount can go between this check and the rank's own system call. That stays unnoticed only in the
last epoch, if no further call follows.

## Cost

One `lstat` and one `getcwd` per call. Not measured.

## Test

Case `brief-remount-hides-staged-file`.
