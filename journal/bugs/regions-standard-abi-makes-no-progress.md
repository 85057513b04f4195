# A checkpoint call made no MPI progress with the standard ABI

## Found by

A tester.

## Symptom

Under regions with `libmpi_abi.so`, a job hung if an `MPI_Bsend` of 16 MiB over TCP preceded a checkpoint call.

## Cause

`find_active_world` did not know that ABI's `MPI_COMM_WORLD`.

## Fix

It returns that handle for `libmpi_abi`.

## Cost

One `MPI_Iprobe` per millisecond of the wait, as with the other ABIs; not measured.

## Test

The case `regions-standard-abi-makes-no-progress`.
