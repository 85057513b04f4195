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

A voter whose greeting has the job's tag shows that the job is alive. See [discovery-design.md](../discovery-design.md).

## Cost

The server's nonce has 96 random bits instead of 128.

## Test

Case `continue-fences-job-during-nfs-outage`. The unit test `only_a_voter_that_stays_silent_or_greets_for_the_job_is_alive`.
