# A second server's clock hides the user's symbolic link

## Found by

The list of known issues; reproduced by its fixer.

## Symptom

After a kill, the user sets a link on a server whose clock is behind. The next command replaces it with the job's.

## Cause

A link has no revision, so its time is compared with that of the plan, which is from another clock.

## Fix

Open.

## Cost

None.

## Test

The case `lagging-server-clock-replaces-user-link`, which is expected to fail.
