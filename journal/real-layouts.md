# Layouts of coupled models

## Problem
An ocean model runs 128 ranks on a node, and its I/O servers 4, for their memory. One `--ranks-per-node` served all programs.
Sites start such jobs with `srun --multi-prog` or as heterogeneous jobs; the first was unknown, and of the second only the first
component was used.

## Ranks per node
| Option | Verdict |
|---|---|
| A list of rank counts, one per worker | Any layout, but `Layout` is `Copy`, and is in every agent's configuration. Not built. |
| Fewer ranks on the last nodes only | Misses a coupled model with servers between two components. Not built. |
| Up to 8 groups, each with a rank count and a density | Chosen. Each lookup stays arithmetic. |

`ranks_per_node` became the most on any worker, which is what the buffers and limits of an agent need, since any agent can become
any worker. My first version kept it as the default of the other programs, which would have undersized those.
`PMI_process_mapping`, the PMIx maps, Slurm's task counts, the launcher's host file and the CPU binding all derive from the groups.
Snapshot buffers still take their NUMA node from the densest group, so those of a sparse program can be remote; that was not measured.

## `--multi-prog`
Expanding the file to the colon form was the first plan. It would split at an argument `:`, and give each line its own `MPI_APPNUM`,
whereas Slurm's PMIx plugin gives every rank 0. So the file has its own parser. With `%t` every rank has its own command, so
each executable is now inspected once, not once per section.

## Heterogeneous jobs
Each node already has its own step, so `--het-group` suffices to reach the other components. Tying programs to components would need
spares and parity for each; the nodes form one pool instead. I guessed that only the further components needed the script's
variables. The test showed that Slurm 22.05 gives every step of a heterogeneous job its own nodes as `SLURM_JOB_NODELIST`, so a
rank's value would have depended on its node.

## psslurm
Its source has no use of the no-kill flag. Its forwarder, the parent of the batch script, has the title `psslurm-job:ID`, which is
what the warning looks for. The test uses a shell with that title; no real psslurm was run.
