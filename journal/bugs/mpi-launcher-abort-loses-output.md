# `MPI_Abort` under a site launcher loses its code and output

## Found by

Tester of site launchers.

## Symptom

With Hydra as `--mpi-launcher`, `MPI_Abort` gave status 1 and published nothing since the last epoch. With MPICH 5 the
call returned.

## Cause

The abort went to the launcher, which killed only the proxies.

## Fix

The PMI relay reports `cmd=abort` and does not forward it. The rank also records its error code in the control block,
which the supervisor reports once a proxy has ended. Under images the wrapper never returns.

## Cost

None measured.

## Test

Case `mpi-launcher-abort-loses-output`. Case `mpi-launcher-endings-match-mpiexec` covers both protocols and both kinds
of snapshot.
