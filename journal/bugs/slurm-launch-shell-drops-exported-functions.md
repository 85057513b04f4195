# Ranks under Slurm lacked exported functions

## Found by

Tester of Slurm and real programs.

## Symptom

A wrapper could not call `module`, and the model ran with other settings.

## Cause

Agents started through `sh`, and dash drops variables whose names are no identifiers.

## Fix

`srun` starts the internal subcommand `slurm-task`, which sets stdin and the variables and executes the agent.

## Cost

None.

## Test

The case `slurm-launch-shell-drops-exported-functions`.
