# Early fortran info ends job

## Found by

Tester of clients.

## Symptom

A Fortran program calls MPI_Info_create (or MPI_Info_create_env) before MPI_Init, as MPI 4 allows, and uses the handle
afterwards. Open MPI 5, images, no fault. MPICH 5 is right.

Expected: " T 4" and status 0, as under mpiexec. Got: MPI_ERR_INFO, four restarts, and status 34.

Frequency: 4 of 4; control 0 of 2.

## Cause

early_calls.rs keeps early info objects by their C handle. The Fortran handle is an index of the upper copy's table, and
`convert_from_fortran` (conversion.rs, `look_up_handle`) looks it up in the lower half as a predefined object, which
gives 0.

## Fix

`MPI_Init` records the Fortran index of each early info object beside those of the predefined ones, up to the index 127.

## Cost

None.

## Test

The case `early-fortran-info-ends-job`.
