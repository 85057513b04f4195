# Slurm uneven gpus refuse agent step

## Found by

Tester of fixes.

## Symptom

--nodes=3 --gpus=4 gives the nodes 2, 1 and 1 GPUs. A plain srun works. No fault.

Expected: the job runs. Got: the step of the node with 2 GPUs is refused, "Invalid generic resource (gres)
specification". The other agents wait, and the job ends after 136 s with status 2 and advice about --output-directory.
4d09dfa5 fails too, but at once. It is a remainder of slurm-gpu-options-apply-to-agent-step.

Frequency: 7 of 7; control 0 of 2; 4d09dfa5 2 of 2.

## Cause

`format_gpu_option` (slurm/src/gpus.rs) asks for `--gres=gpu:2` on that node. Slurm apparently checks a step's count per
node against a job-wide value (inferred). The launcher also keeps waiting after srun has refused a step.

## Fix

A step requests the total of its nodes with `--gpus`. On Slurm 22.05 with `--nodes=3 --gpus=4`, a step on the node with
two GPUs is refused with `--gres=gpu:2`, `--gpus-per-task=2` or no option, and starts with `--gpus=2`. That also starts
in an exclusive job, which has more GPUs than it has requested.

The launcher still waits for the start timeout after Slurm has refused the step of one agent.

## Cost

None.

## Test

Case `slurm-uneven-gpus-refuse-agent-step`.
