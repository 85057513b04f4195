# The colon form could not start under Slurm

## Found by

Tester of the core fixes.

## Symptom

Status 2, with an allocation failure from `srun`.

## Cause

`srun` takes a lone `:` for the start of another component.

## Fix

The launcher doubles a leading colon, and `slurm-task` removes it.

## Cost

None.

## Test

The case `slurm-colon-form-cannot-start`.
