# Open mpi interface exclusion ends job

## Found by

Tester of clients.

## Symptom

`btl_tcp_if_exclude`, a common site setting, is in ~/.openmpi/mca-params.conf or is set by a wrapper script. The job has
two workers on one host. `--interface` sets the same default on several hosts (from reading). No fault. Open MPI 4 and
5.

Expected: status 0, as under mpiexec, and as with the same value in the job's environment. Got: status 17 at the first
message between workers, reported as "rank 1 called MPI_Abort with error code 17".

Frequency: 4 of 4 in each of three variants; control 0 of 2.

## Cause

`configure_libraries` (node/process-manager/src/environment.rs) sets OMPI_MCA_btl_tcp_if_include unless the agent's own
environment has OMPI_MCA_btl_tcp_if_exclude. Open MPI treats the two parameters as mutually exclusive whatever their
sources, and drops its TCP transport.

## Fix

The agent omits its default if the user's parameter file has an exclusion. `MPI_Init` removes the default if a wrapper or the
installation's file has one.

Left: a rank with regions that has no image runtime misses the installation's file.

## Cost

Counted: up to three small files are read per rank.

## Test

The case `open-mpi-interface-exclusion-ends-job`.
