# Agents that completed a publication took the lock from each other

## Found by
The site test `sigkill_and_a_handled_sigterm_leave_a_crash_state_on_nfs_4_1`, once, on an overloaded host.

## Symptom
Two agents of the next job ended with "cannot complete the publication that an earlier job has begun", after `ENOENT`.

## Cause
By reading: all agents complete a killed job's epoch at once. On a slow server, most of their 16 delays were shorter than one
attempt, so none had the time to finish.

## Fix
The delay also grows with the time of the earlier attempts, and ends when the epoch is published.

## Cost
A publisher that loses the lock after a long attempt can wait for up to 65 s; not measured.

## Test
That site test. It was not run again after the fix.
