# A lost node changed the layout of the next run

## Found by

Tester of Slurm and real programs.

## Symptom

The second `respare run` of a script gave other bits after a node loss.

## Cause

The ranks per node were chosen from the remaining nodes, and MPI reduces by node.

## Fix

They are chosen from `SLURM_JOB_NUM_NODES`, so lost nodes consume spares.

## Cost

A run whose layout no longer fits the remaining nodes is refused unless it has `--ranks-per-node`.

## Test

The case `slurm-ranks-per-node-changes-after-node-loss`.
