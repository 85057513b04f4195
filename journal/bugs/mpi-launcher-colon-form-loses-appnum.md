# A site launcher gives every program `MPI_APPNUM` 0

## Found by

Tester of site launchers.

## Symptom

With `--mpi-launcher` and the colon form, a coupler that splits by `MPI_APPNUM` got one communicator, with status 0.

## Cause

The launcher starts one application, the proxy. The proxy's environment also brought back variables that the agent had
removed, such as `I_MPI_TUNING_MODE`.

## Fix

The PMI relay answers `get_appnum`. For other protocols, the wrappers of images and the hooks of regions answer
`MPI_Comm_get_attr`. Removed variables stay removed, except the launcher's own.

Open MPI's Fortran bindings call `ompi_attr_get_aint` and `ompi_attr_get_fint` instead, so regions hook those too.

With `libmpi_abi` the keyval is 505 in MPICH 5 and 506 in Intel MPI 2021.18, although both report ABI 1.0. The hook tells them apart by the value
of attribute 506 (case `standard-abi-loses-appnum`). Neither build has a PMIx launcher here, so the case sets the agent's variable itself.

A static Open MPI has these hooks too ([regions-miss-crossing-with-static-mpi.md](regions-miss-crossing-with-static-mpi.md)).

## Cost

One comparison per attribute query. Not measured.

## Test

Case `mpi-launcher-colon-form-loses-appnum`. Case `mpi-launcher-endings-match-mpiexec` covers both protocols and both
kinds of snapshot, and `fortran-appnum-with-pmix-launcher` the Fortran bindings.
