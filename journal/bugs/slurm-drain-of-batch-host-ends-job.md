# Slurm drain of batch host ends job

## Found by

Tester of Slurm.

## Symptom

`respare drain` of the node that runs the batch script, and then `scontrol update State=DOWN` for its service.

Expected: a refusal or a warning, or a job that continues. Got: that answer with status 0, and then Slurm ends the job.
docs/slurm.md lists a live batch host that is set `DOWN` or rebooted as fatal, but `drain`, `status` and the manual's
section on drains do not identify that host.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/monitor/mod.rs, drain_nodes prints the same line for every node.

## Fix

`drain` asks Slurm for the batch host of the job's owner, and tells the operator to keep that host up. It warns if Slurm
does not answer. With `--seeds` it does not know the owner.

## Cost

Two `scontrol` calls per drain under Slurm.

## Test

Case `slurm-drain-of-batch-host-ends-job`.
