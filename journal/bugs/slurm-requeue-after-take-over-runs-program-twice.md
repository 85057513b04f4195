# Slurm requeue after take-over runs program twice

## Found by

Tester of the operator's tools.

## Symptom

Slurm requeues the first job (`scontrol requeue`, or `PreemptMode=REQUEUE`) after the switch of a take-over, and before respare
has cancelled it. That window is about 1 s without a filter. It is longer while a filter of stdout finishes, the file system has an
outage, or the first launcher is lost.

Promise: K2, "the first Slurm job is then cancelled", and G12, "a job runs once".

Expected: the first job is `CANCELLED`, and the second ends with 0. Got: the first command prints "has taken the job over", and
its job stays `PENDING`. Its script then starts the program from step 0 in the same directory, and truncates the published
`sums.txt`. The taken-over run ends with status 1: "sums.txt was changed from outside the job". If that run has already ended, the
new one overwrites its results.

Frequency: 2 of 2, one of them without a filter, with the requeue directly after `job_taken_over`; control 0 of 1. 4d09dfa5 has it too.

## Cause

tools/slurm/src/orphans.rs: `query_batch_job` returns `None` unless `JobState` is `RUNNING`, and `cancel_superseded_job` takes that for
"has ended". A requeued job is `COMPLETING` and then `PENDING`. So neither `cancel_own_job` nor the successor's
`end_lost_launch` (cli/src/run/predecessor.rs) calls `scancel`. The owner record has the restart count, which shows a requeue.

## Fix

Once the superseded job no longer runs, both launchers call `cancel_requeued_job`. It cancels that job if it waits for a start with a higher restart
count. Slurm 22.05 raises that count before `COMPLETING`. The second launcher asks every 30 s, and a requeued job becomes eligible after 2 minutes. The case
shows the first launcher's call; if that one is lost and the second ends before its next query, nobody cancels the job.

Cost: one more `scontrol` per launcher and take-over.

## Test

Case `slurm-requeue-after-take-over-runs-program-twice`.
