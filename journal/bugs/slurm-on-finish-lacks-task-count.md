# Slurm on finish lacks task count

## Found by

Tester of the operator's tools.

## Symptom

No fault. A job has `--nodes=3 --ntasks-per-node=2`, and the moved lines have a parallel post-processing step: `srun
./archive-tile`, `mpiexec ./combine`, or a use of `$SLURM_NTASKS`.

Expected: 6 tasks, as for the same line in the batch script. Got: `srun` starts 3 tasks and MPICH's `mpiexec` 1, with
status 0 and no message, so half of the tiles are not processed. SLURM_NTASKS, SLURM_NPROCS, SLURM_NTASKS_PER_NODE,
SLURM_TASKS_PER_NODE and SLURM_TASK_PID are unset. By the code, a `respare run` in that script also loses its default
`--ranks-per-node` and does not find the batch script, and `--spare-command` has the same environment.

Frequency: 3 of 3; control (the same lines in the batch script) 0 of 1. 4d09dfa5 has it too..

## Cause

tools/slurm/src/variables.rs, create_script_command removes all STEP_VARIABLES. That suits an agent, whose values
describe its own step, but run/mod.rs also calls it in the launcher, where they are the batch script's.
save_script_variables does not pass the script's values to the agents either.

## Fix

`list_script_task_variables` gives `--on-finish` the task variables of the script. The launcher has them, and passes
them to its steps under a prefix, for the agent that runs the command after the loss of the batch host. `SLURM_TASK_PID`
stays unset, since it can name a process of another host. `--spare-command` still gets none, because its `sbatch` would
export them to a job of another shape.

## Cost

About ten more variables per agent.

## Test

Case `slurm-on-finish-lacks-task-count`.
