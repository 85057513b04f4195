# Continue fences job during nfs outage

## Found by

Design review, then a tester.

## Symptom

All hosts of a running job lose the NFS 4.1 server for longer than its lease, and a fourth host runs `respare run
--continue` on its output directory, as the next job of a chain would. The voters answer throughout. The case shortens
the lease to 10 s; the default of 90 s gives the same result.

Expected: the second job is refused, and the first finishes after the outage, as it does alone. Got: the second job
runs, and the first ends with status 1, "staging-JOB is missing".

Frequency on 4d09dfa5: 2 of 2; control 0 of 1. A run took up to 143 s on overloaded CPUs.

## Cause

`is_agent_suspended` in publisher/src/voter_addresses.rs counts only a silent connection, so a voter that greets is no
sign of life to `is_job_dead` (liveness.rs).

## Fix

Open. The finder proposes: Ask the voters for their job id, as `ask_members` does. By the code,
`complete_last_publication` also commits such a job's unconfirmed epoch; that was not run.

## Test

Case `continue-fences-job-during-nfs-outage`, which is expected to fail.
