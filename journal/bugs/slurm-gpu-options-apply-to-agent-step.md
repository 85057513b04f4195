# Slurm gpu options apply to agent step

## Found by

Tester of outside interfaces and permissions.

## Symptom

a Slurm job of 3 nodes with 2 GPUs and 2 tasks each requests its GPUs with --gpus=6, or with --gpus-per-task=1.

Expected: the ranks of a node get both GPUs, as under srun and with --gpus-per-node=2. Got: with --gpus no agent starts
("Invalid generic resource (gres) specification", status 2). With --gpus-per-task all ranks of a node see only GPU 0,
without a warning.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/slurm/src/allocation.rs, create_step. It keeps SLURM_GPUS, so each step of one node asks for all GPUs of the job.
A step without a request inherits the job's GPUs per task, and has one task (inferred).

## Fix

If the job requests its GPUs in total, per task or per socket, each step requests those that `scontrol --details show
job` lists for its nodes, and the requests and bindings are hidden from its `srun`. A step of several nodes takes their
smallest count.

## Cost

One `scontrol` call, and one per group of equal nodes, in such a job.

## Test

Case `slurm-gpu-options-apply-to-agent-step`.
