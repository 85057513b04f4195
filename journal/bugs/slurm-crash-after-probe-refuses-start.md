# Slurm crash after probe refuses start

## Found by

Tester of Slurm.

## Symptom

All agents share one step, here because of a small `SrunPortRange`. One of 5 nodes crashes between the step
`respare-probe` and the launch, and the job needs 3.

Expected: status 0. Got: `srun` kills the step, and the status is 2: "the agents cannot start". With a step per node,
the default, the same crash only delays the start by 20 s.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/run/slurm_launcher.rs, run_in_allocation launches once.

## Fix

If a shared step fails before any agent has claimed the job, the launcher probes again, and launches again if that finds
a further failed node and the layout still fits.

## Cost

One more probe after such a failure.

## Test

Case `slurm-crash-after-probe-refuses-start`.
