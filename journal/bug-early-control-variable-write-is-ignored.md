# Early control variable write is ignored

## Found by

Tester of clients.

## Symptom

A program selects a reduction algorithm with MPI_T_cvar_write before MPI_Init, where most control variables must be
written. MPICH 5, images, no fault.

Expected: the sums of mpiexec, or status 2. Got: status 0, and sums with the default algorithm's last bits.

Frequency: 3 of 3; control 0 of 1.

## Cause

`Library::install_wrappers` patches MPI_T_cvar_write only in MPI_Init. An earlier call changes the idle upper copy, and
the lower half starts with its defaults.

## Fix

Open. The finder proposes: Interpose MPI_T_cvar_write and PMPI_T_cvar_write in the preloaded library, as
MPI_Session_init is, and refuse the call or repeat it in the lower half.

## Test

Case `early-control-variable-write-is-ignored`, which is expected to fail.
