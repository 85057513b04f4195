# Slurm take over waits for ended shared step

## Found by

Tester of Slurm.

## Symptom

All agents share one step, as on Slingshot or with a small `SrunPortRange`. A node of the first job crashes, and the
take-over comes before Slurm sets it `DOWN`.

Expected: the first job is cancelled once the node is `DOWN`. Got: it stays `RUNNING` without any agent. In a random
campaign, its nodes then kept a later successor from starting.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/slurm/src/orphans.rs, cancel_own_job waits without a limit, and list_agent_steps takes every step of several nodes
for live. Slurm keeps listing this one, probably because end_steps has killed its `srun`.

## Fix

`cancel_superseded_job` ignores the steps that the job's own agents have recorded. See
[launch-end-design.md](../launch-end-design.md).

## Cost

None.

## Test

Case `slurm-take-over-waits-for-ended-shared-step`.
