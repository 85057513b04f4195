# Installing respare again ended a job

## Found by

Tester of the operator's tools.

## Symptom

Status 2 at the next replacement of a node.

## Cause

`current_exe` named a deleted file, and a failed replacement ended the job.

## Fix

respare then executes `/proc/self/exe`, and a failed replacement is a warning.

Left: With `--mpi-launcher`, and in `verify`, respare still starts itself by its path.

## Cost

None.

## Test

The case `replaced-respare-executable-ends-job`.
