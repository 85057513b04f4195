# Brief error in launcher fails complete job

## Found by

Tester of the operator's tools.

## Symptom

The program has succeeded, all files are published, and the agents have written the finished marker. The shared file system then returns
`EIO` for a few seconds, before `respare run` has ended. That window lasts while it waits for its `srun` steps, or for the reader of stdout.

Promise: docs/operations.md, a job waits for such an outage; R31; K12. This is the remainder of
brief-error-at-job-end-fails-complete-job.md, whose fix covers only the agents.

Expected: status 0, and `--on-finish` starts with 0. Got: status 1 at once, `job_finished` says "failed", and `--on-finish` never starts, so a
chain with `afterok` or `--on-finish` ends. The marker on disk says "succeeded". Under Slurm the job is `FAILED`, and stderr also claims that
"an earlier `respare run` of this job has not confirmed all of its stdout", although there is none.

Frequency: 2 of 2 on one host, and 1 of 1 under Slurm with no slow reader; control 0 of 1. On 4d09dfa5 the case's set-up times out, so that is unknown.

## Cause

cli/src/run/mod.rs, `run_job`: it calls `mark_job_finished` again, once, and turns its error into `Outcome::Failed`. `claim_finish_command`
(finish_command.rs) makes one attempt too, and takes a failed read of the secret for a removed directory, without a message.
`remove_journal` takes an error for an unconfirmed launch.

## Fix

After complete output, the launcher repeats the marker and the claim during an outage, for up to `--unrecoverable-timeout` or until a termination
signal. The claim returns its errors. Cost: the command can end that much later on a file system that stays down.

## Test

Case `brief-error-in-launcher-fails-complete-job`.
