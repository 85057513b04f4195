# Slurm cancelled take over ends waiting job

## Found by

Tester of Slurm.

## Symptom

A job with `--spares-on-demand` and `--parity 1` has no node left for a lost worker, and waits. Two nodes of a second
job join it, and that job is cancelled before the switch.

Expected: the job waits again, and finishes with the requested node, as it does without the second job. Got: status 3.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

core/protocol/src/state/membership.rs, reconfigure gives the waiting launch both the worker's slot and the parity slot,
and the workers then drop the parity that they held.

## Fix

A waiting launch gets at most m roles per stripe until it has enough spares to take the job over, so the workers keep their
parity. The cancellation of a complete launch between its first epoch and the switch still ends such a job: the handover cannot
copy the workers' pieces. See [admission-design.md](../admission-design.md).

## Cost

A job without spares cannot survive further losses by the nodes of an incomplete launch.

## Test

Case `slurm-cancelled-take-over-ends-waiting-job`. The unit test
`a_waiting_launch_gets_more_than_m_roles_only_once_it_can_take_the_job_over`.
