# Slurm take over withdraws successors requests

## Found by

Tester of Slurm.

## Symptom

A take-over with `--spare-command` and `--spare-cancel-command`, in which the second job has fewer reserved spares than
`--spares`. The commands name their Slurm jobs after `RESPARE_JOB_ID`. No fault.

Expected: the second job gets its spare. Got: it requests one at the switch; the first command then runs the cancel
command with the same `RESPARE_JOB_ID`, which withdraws that request. The job has no spare until `--spare-timeout`, 1 h
by default, and no warning.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/run/observer.rs, find_ending_without_job calls `withdraw_requests` for a job that continues. Only
`--spares-on-demand` has a name per launch.

## Fix

A user's `--spare-cancel-command` runs only at the job's end. At a hand-over, only the jobs of `--spares-on-demand` are
withdrawn, which have a name per launch.

## Cost

A request of the first launch that is still queued can join as a surplus spare.

## Test

Case `slurm-take-over-withdraws-successors-requests`.
