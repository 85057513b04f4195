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

Open. The finder proposes: Keep the process, start srun in its own process group, and forward the signals with `scancel
--signal` to the step's task.

## Test

Case `slurm-one-node-salloc-sigterm-kills-ranks`, which is expected to fail.
