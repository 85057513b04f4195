# Slurm take over kills other finish command

## Found by

Tester of Slurm.

## Symptom

One script runs two `respare run` at once. A second job takes one of them over, and the other ends in the first job with
an `--on-finish` command of 10 s. No fault.

Expected: that command completes. Got: the superseded command cancels the Slurm job as soon as the other's agents have
exited, which kills its `--on-finish`; nothing is archived.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/slurm/src/orphans.rs, cancel_own_job waits only for steps named `respare`, and a launcher prints its last stdout
and runs `--on-finish` after its steps have ended.

## Fix

Each `respare run` of a batch script holds a shared lock until it exits or is superseded, and a superseded one waits for
the exclusive lock before `scancel`.

## Cost

The first job lasts as long as that command.

## Test

Case `slurm-take-over-kills-other-finish-command`.
