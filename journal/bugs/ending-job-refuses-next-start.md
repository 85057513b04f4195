# A job that was ending made the next one fail

## Found by
Tester of the lock fixes.

## Symptom
A job that started in the last 3 s of another in its directory exited with "cannot complete the publication". Release 0.3.0 was not affected.

## Cause
It waited for the other job's agents, which removed their job directory, and then failed to inspect that directory.

## Fix
An error is ignored if the staging directory is gone, since no publication is left then.

## Cost
None.

## Test
The case `ending-job-refuses-next-start`.
