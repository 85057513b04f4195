# A backlog of 256 MiB ended the merged stdout

## Found by

Tester of the operator's tools.

## Symptom

An agent dropped all further stdout.

## Cause

The queue for a late launcher was in memory, and bounded.

## Fix

Agents write what a late launcher has not acknowledged to `.respare/undelivered-JOB`, synced, and the launcher reads
that directory every second and at the end.

## Cost

While the launcher does not answer, stdout is stored twice, and each agent appends a heartbeat every 3 s; not measured.

## Test

The case `slurm-stdout-backlog-abandons-launcher`.
