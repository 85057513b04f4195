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

A command commits no unconfirmed epoch of a silent job while most of its agents hold their locks. `--continue` does that
once the locks have ended. Waiting for that in every command was rejected, since it would delay independent jobs by 2
minutes. An outage that outlasts the server's lease still looks like a kill.

## Cost

If all hosts crash between a commit and the first rename of its plans, a job that starts while the server keeps their
locks does not see that epoch's files.

## Test

The case `neighbor-run-publishes-epoch-of-live-job`.
