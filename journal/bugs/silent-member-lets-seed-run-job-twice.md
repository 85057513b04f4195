# One silent member lets a restarted seed run the job twice

## Found by

The remainder of an earlier fix.

## Symptom

Without a shared file system, a restarted seed in a partition started a second job, because only one of the members that
it knew was silent.

## Cause

That member had admitted new nodes, on which the job ran. The seed took a single silent host for dead.

## Fix

Any silent member now makes the agent wait, and then exit with status 2 and the name of the file to remove. Fenced
members are not in the record.

## Cost

After a kill, one manual step if a host of that job has since become unreachable.

## Test

Case `silent-member-lets-seed-run-job-twice`.
