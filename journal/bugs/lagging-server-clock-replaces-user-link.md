# A second server's clock hides the user's symbolic link

## Found by

The list of known issues; reproduced by a developer.

## Symptom

After a kill, the user sets a link on a server whose clock is behind. The next command replaces it with the job's. If the clock is ahead, it keeps the old link instead of the job's.

## Cause

A link has no revision, so its time is compared with that of the plan, which is from another clock.

## Fix

For a link on another mount, the late publication measures the offset with a new file on each, and converts the time of the plan. It ignores an offset
of under 2 s, which can come from whole seconds, and assumes that neither clock was set since the kill.

## Cost

Three temporary files per such link, only after a kill.

## Test

The case `lagging-server-clock-replaces-user-link`.
