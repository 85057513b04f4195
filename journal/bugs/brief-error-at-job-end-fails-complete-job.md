# Brief error at job end fails complete job

## Found by

Tester of the core.

## Symptom

The creation of the job's finished marker fails with EIO for 8 s, as in an outage that begins after the last
publication. The campaign hit it once with a full disk.

Expected: the job waits for the file system, and every agent exits with 0. Got: `job_finished` says "succeeded", the
output is complete, the five voters exit with 1 and the two spares with 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`retire_job` (publisher/src/claim.rs) makes four attempts without a delay, and `confirm_outcome` (agent/src/ending.rs)
turns the error into a failure on each voter, after the log has ended the job.

## Fix

An agent that ends a job with complete output repeats that after an outage error, for up to `--unrecoverable-timeout`.
See [file-errors-design.md](../file-errors-design.md).

## Cost

The voters keep their nodes during that outage.

## Test

The case `brief-error-at-job-end-fails-complete-job`.
