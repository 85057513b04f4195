# A wrapper script lacks `OMPI_COMM_WORLD_NODE_RANK`

## Found by

Tester of the clients.

## Symptom

A wrapper script reads `OMPI_COMM_WORLD_NODE_RANK`, as to choose a CPU or a device, or the rank that prepares a node. There is no fault.

Promise: `respare run --ranks N --` replaces `mpiexec -n N` (README.md), also with wrapper scripts (docs/images.md).

Expected: the rank's index on its node, and status 0, as under Open MPI's `mpiexec`. Got: the variable is not set, so a script with
`set -u` ends the job with status 1 at its start. Without `set -u`, every rank gets the empty value. `OMPI_UNIVERSE_SIZE` is missing too.

Frequency: every run. The control, with `OMPI_COMM_WORLD_LOCAL_RANK`, passes. 4d09dfa5 has it too.

## Cause

`process-manager/src/pmix/mod.rs` `configure_rank` sets only four of the five `OMPI_COMM_WORLD_*` variables. The server already
reports the value as `pmix.nrank`.

## Fix

Both variables are set, with the values that the PMIx server reports. It costs nothing.

## Test

Case `wrapper-lacks-open-mpi-node-rank`.

`OMPI_UNIVERSE_SIZE` stays unset, since ranks under `srun` must not have it (`slurm-rank-environment-differs-from-srun`).
