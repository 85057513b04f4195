# A paused launcher reported a success as a loss

## Found by

Tester of Slurm and real programs.

## Symptom

Status 3 and truncated stdout for a job that had succeeded.

## Cause

The stdout and the outcome were only queued in agents that then exited.

## Fix

Agents write what a late launcher has not acknowledged to `.respare/undelivered-JOB`, synced, and the launcher reads
that directory every second and at the end. It also reads the finished marker.

## Cost

While the launcher does not answer, stdout is stored twice, and each agent appends a heartbeat every 3 s; not measured.

## Test

The case `slurm-paused-batch-host-reports-succeeded-job-unrecoverable`.
