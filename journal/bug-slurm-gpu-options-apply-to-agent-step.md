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

Open. The finder proposes: remove SLURM_GPUS, SLURM_GPU_BIND and SLURM_TRES_BIND, and request each node's GPUs
explicitly for the agent's step.

## Test

Case `slurm-gpu-options-apply-to-agent-step`, which is expected to fail.
