# A spare on demand gets another type of GPU than its job

## Found by
Tester of the operator's tools.

## Symptom
Trigger: `--spares-on-demand` in a job with a typed request such as `--gres=gpu:a100:1`, in a partition that also has other GPUs. No fault is needed for the wrong spare.

Promise: the spare job gets your job's "CPUs, memory and GPUs per node" (docs/slurm.md), and output is bit-identical after a failure (P2).

Expected: a spare with an a100. Got: one with a v100, which the job accepts as a spare. After the next failure it runs a worker's ranks on a device
that the user has excluded. A real GPU program can then compute other bits, lack device memory or lack a kernel image; the case has only emulated
devices, and shows the allocation. From reading, `--mem-per-gpu`, `--tmp` and every other GRES are dropped too.

Frequency: every run. Control: a partition with one type passes. 4d09dfa5 has it.

## Cause
`list_node_options` (slurm/src/spare_jobs.rs) builds `--gpus-per-node=N` from `SLURM_GPUS_ON_NODE`, which has no type, and is only the batch host's count.
`squeue -o %b`, or `GRES=` of `scontrol --details show job`, has the type.

## Fix
The request names the types that the job has on its first node, from `scontrol --details show job`. Other generic
resources and `--tmp` are still not copied.

## Cost
A spare can wait longer for a node of that type.

## Test
The case `slurm-spare-request-drops-gpu-type`.
