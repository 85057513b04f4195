# The script's exit killed a one-node job

## Found by

Tester of Slurm and real programs.

## Symptom

`scancel` left no restart.

## Cause

The local cluster was part of the batch step, which Slurm kills when its shell exits.

## Fix

Open. `trap : TERM` in the script avoids it.

Failed attempt: `run` repeated itself in a step, and passed its signals on. The case passed, but `srun` consumed the
script's stdin, hid write errors of stdout, outlived a killed `run`, and changed the ranks' variables, limits and
descriptors (the cases `slurm-one-node-step-*`). Those affect plain use, so the step was removed. Another attempt must give
the step's process the descriptors, variables and limits of `run`, as over a Unix socket, and must distinguish the user's
SIGKILL to `run` from Slurm's.

On several nodes the restart is published, but Slurm kills the launcher with the script, so the last stdout can be missing
from slurm-N.out.

## Cost

None.

## Test

The case `slurm-batch-shell-exit-kills-launcher`, which is expected to fail.
