# Queued stdout was lost with its worker

## Found by

Tester of Slurm and real programs.

## Symptom

Status 1, and stdout ended at the fault.

## Cause

Stdout for a late launcher existed only in the memory of its agent.

## Fix

Agents write what a late launcher has not acknowledged to `.respare/undelivered-JOB`, synced, and the launcher reads
that directory every second and at the end.

## Cost

While the launcher does not answer, stdout is stored twice, and each agent appends a heartbeat every 3 s; not measured.

## Test

The case `slurm-queued-stdout-lost-with-worker`.
