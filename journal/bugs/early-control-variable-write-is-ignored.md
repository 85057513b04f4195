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

The preloaded library records a successful `MPI_T_cvar_write`, and a rank's `MPI_Init` then ends the job with status 2 and that
name, as the manual says. A tool that is no rank is not affected.

Repeating the write in the lower half was rejected. It would override the settings that keep sums reproducible and registration
caches off, which respare sets in the environment.

## Cost

A program whose write was ignored now stops at its start, and must set the variable in the environment.

## Test

The case `early-control-variable-write-is-ignored`.
