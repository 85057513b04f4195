# Singleton mpi tool ends job

## Found by

Tester of public reports.

## Symptom

the model or its wrapper script runs a serial tool that calls `MPI_Init`, such as a regridder, or a Python script that
imports mpi4py. It removes the launcher's `PMI_*` or `OMPI_*` and `PMIX_*` variables, which is the usual way to make
that tool a singleton. No fault is needed.

Expected: the tool runs with one rank, as under `mpiexec`, and as it does under respare after `env -i`. Got: status 1,
"rank 0 initialized respare twice; only one process of a rank may do so, once", also after the whole model has finished
(variant `after`). No page of the manual has this limit or this message.

Frequency on 4d09dfa5: 11 of 11 (MPICH 4, and one with Open MPI 4); control 0 of 6.

## Cause

`image/src/process.rs` `is_enabled` makes each process that has respare's own variables a rank at `MPI_Init`, although
it cannot reach the job's process manager. `supervisor/src/generation.rs` ends the job at the second greeting.

## Fix

The agent records which of `PMI_RANK` and `PMIX_RANK` a rank's command has got. A process runs MPI natively if the variables of
its own library's protocol have been removed. Testing all variables would not do, since a wrapper gets those of both protocols and removes only one kind.

## Cost

None.

## Test

The case `singleton-mpi-tool-ends-job`.
