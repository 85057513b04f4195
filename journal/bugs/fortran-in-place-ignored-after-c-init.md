# With Intel MPI, Fortran's `MPI_IN_PLACE` was an ordinary buffer after a C `MPI_Init`

## Found by

A tester of the clients.

## Symptom

`MPI_Allreduce(MPI_IN_PLACE, ...)` returned 0 with exit status 0, without any fault. `MPI_BOTTOM` crashed the rank.

## Cause

Intel MPI registers the addresses of the Fortran sentinels in its C `MPI_Init`, through `mpirinitf_`. Under images, the
`MPI_Init` of the program's own copy of the library never runs.

## Fix

respare calls `mpirinitf_` if the MPI library exports it.

## Cost

One call at `MPI_Init`; not measured.

## Test

The case `fortran-in-place-ignored-after-c-init`.
