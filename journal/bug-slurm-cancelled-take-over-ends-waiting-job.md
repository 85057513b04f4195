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

Open. The finder proposes: Keep the parity on the workers while an incoming node holds a parity slot, or give a waiting
launch roles only once it is complete.

## Test

Case `slurm-cancelled-take-over-ends-waiting-job`, which is expected to fail.
