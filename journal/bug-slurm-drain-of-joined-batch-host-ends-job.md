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

Open. The finder proposes: Query the batch host of the drained node's own Slurm job before the drain, and warn if that
job has other nodes in the respare job.

## Test

Case `slurm-drain-of-joined-batch-host-ends-job`, which is expected to fail.
