# Neighbor run publishes epoch of live job

## Found by

Tester of operator's tools.

## Symptom

On NFS 4.1, all hosts of a job lose the network for 30 s while an epoch is encoded. Another host starts an independent
`respare run`, without `--continue`, in the same launch directory.

Expected: the first job rolls back and succeeds, as it does alone. Got: the second command publishes the first job's
unsaved epoch (35 lines in place of 1), and the first ends with status 1, "another command has taken this job for
killed".

Frequency: 2 of 2; control 0 of 1.

## Cause

`complete_killed_publications` calls `complete_last_publication` (publisher/src/claim.rs) for every job directory. That
trusts `has_live_agents`, for which 15 s without a heartbeat mean death, although the server still holds all agents'
locks; unlike `release_killed_job`, it omits `check_not_suspended`.

## Fix

Open. The finder proposes: Commit no unconfirmed epoch while most locks are held or the job may still be within its
outage timeout; otherwise publish only committed plans. Related: continue-fences-job-during-nfs-outage.

## Test

Case `neighbor-run-publishes-epoch-of-live-job`, which is expected to fail.
