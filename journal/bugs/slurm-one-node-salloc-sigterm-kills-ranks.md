# Slurm one node salloc sigterm kills ranks

## Found by

Tester of fixes.

## Symptom

Under `salloc --nodes=1` on a login node, `respare run` gets one SIGTERM. No fault.

Expected: the ranks get SIGTERM, write their restart, and the status is 0, as with three nodes and on 4d09dfa5. Got:
"srun: forcing job termination", the launcher, agents and ranks get SIGKILL, and the status is 137.

Frequency: 4 of 4; control 0 of 2; 4d09dfa5 0 of 1.

## Cause

`run_job` (cli/src/run/mod.rs) replaces itself by the `srun` of `create_remote_run`, and srun kills its step at SIGTERM,
as the comment in `add_task` says.

## Fix

The command stays, and runs `srun` in another process group (cli/src/run/remote_run.rs). It sends terminating signals to
the step with `scancel --signal`, and SIGUSR1 and SIGUSR2 through `srun`. If the step is not listed yet, or Slurm's
commands fail, it says so and lets `srun` cancel the step. `srun` also does that if the command is killed.

## Cost

One more process, and one call each of `squeue` and `scancel` for a terminating signal (counted).

## Test

Case `slurm-one-node-salloc-sigterm-kills-ranks`.
