# Slurm one node salloc runs on login node

## Found by

Tester of operator's tools.

## Symptom

`salloc --nodes=1 respare run ...` on a login node. No fault.

Expected: the ranks run on the allocated node, as with `srun` and with two or more nodes, or the command is refused.
Got: all agents and ranks run on the login node, with status 0, and the allocated node stays idle.

Frequency: 4 of 4; control (srun) 0 of 1.

## Cause

`Allocation::from_environment(2)` in `run_job` returns `None` for one node. The launcher uses `is_on_allocated_node`
only to choose the ranks' variables.

## Fix

Without `--local`, the command compares its host name with the node's `NodeHostName`. If they differ, it starts an
`srun` that runs it there as the only task, and [forwards its signals](slurm-one-node-salloc-sigterm-kills-ranks.md).

## Cost

One `scontrol` call in a one-node job outside a batch script.

## Test

Case `slurm-one-node-salloc-runs-on-login-node`.
