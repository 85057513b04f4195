# Join drops program variable with host name

## Found by

Tester of operator's tools.

## Symptom

A program with regions reads `TEMP=300`, `FLUX_LIMITER` or `PBS_ARRAY_INDEX`. A spare joins with `--join` from another
shell, and replaces a killed worker.

Expected: the result 60000, or a refusal of that agent. Got: 30000 with status 0 and no warning. `PBS_ARRAY_INDEX` is
within the letter of R40's exception, but breaks B11 for any PBS or LSF array with `--spare-command`.

Frequency: 4 of 4 for each name; control 0 of 1.

## Cause

`HOST_VARIABLES` (cli/src/agent/joining.rs) drops `TEMP` and whole prefixes such as `FLUX_*`, `PBS_*` and `LSB_*`, and
`list_rank_changes` restores only Slurm's job variables.

## Fix

For PBS, LSF and Flux, only the variables that name the scheduler's job or its hosts stay the agent's own. `TMP` and
`TEMP` do only if they are absolute paths. None of these schedulers was run.

## Cost

None.

## Test

Case `join-drops-program-variable-with-host-name`.
