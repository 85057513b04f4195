# A cut-off launcher ended a healthy job

## Found by

Tester of Slurm and real programs.

## Symptom

`respare run` on a fenced batch host removed the staging directory of the running job.

## Cause

It took its own agent's view, and its closed links, for the end of the job.

## Fix

Agents whose launcher is late write heartbeats to the job directory. Without the coordinator's outcome, the launcher
ends the job only once those have stopped for 15 s. An error of the file system counts as a heartbeat. The job lock was
rejected as evidence, because a frozen agent holds it for ever.

## Cost

While the launcher does not answer, stdout is stored twice, and each agent appends a heartbeat every 3 s; not measured.

## Test

The case `slurm-partitioned-launcher-ends-healthy-job`.
