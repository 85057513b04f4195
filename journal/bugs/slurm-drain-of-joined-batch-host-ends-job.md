# Slurm drain of joined batch host ends job

## Found by

Tester of the operator's tools.

## Symptom

A second Slurm job of several nodes has joined with `respare run --join`, and more than M of its nodes have become
members. The operator drains that job's batch host, is told "can be serviced", and sets it DOWN.

Expected: The warning that `drain` gives for the first job's batch host. Got: "Node 3 has left the job and can be
serviced." Slurm then ends the whole second job, and the program ends with status 3, "cannot recover". This is a
remainder of slurm-drain-of-batch-host-ends-job. By the code, the batch host of a take-over that is still waiting gets
no warning either.

Frequency: 3 of 3; control (another node of the second job) 0 of 1.

## Cause

tools/slurm/src/orphans.rs, find_batch_host asks only for the owner's BatchHost, and not for that of the Slurm job to
which the drained node belongs (`status` shows it).

## Fix

Before the drain, `list_needed_batch_hosts` asks the nodes for their Slurm jobs. `drain` warns for the batch host of the
owner, and of each job that has both a drained node and a remaining one.

## Cost

One request to each node per `drain`, and one `scontrol` per such job.

## Test

Case `slurm-drain-of-joined-batch-host-ends-job`.
