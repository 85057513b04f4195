# Late seeds spare loses its mpi interface

## Found by

Tester of fixes.

## Symptom

A spare joins a running job with --seeds. Its MPI interface is ens5, and it has its own
OMPI_MCA_btl_tcp_if_include=ens5; the other hosts have eth1. A worker dies.

Expected: The spare replaces the worker, as on both earlier builds. Got "the job failed: rank 1 called MPI_Abort with
error code 17, after 4 restarts": its rank has eth1. Without the spare a parity node would have saved the job.

Frequency: 4 of 4; control 0 of 1. 4d09dfa5 and test-core pass..

## Cause

cli/src/agent/joining.rs: a --seeds agent now adopts the job's environment, and HOST_VARIABLES exempts only
UCX_NET_DEVICES among the variables that name a device. No message says which variables were replaced.

## Fix

Open. The finder proposes: Let an agent keep its OWN value, where it has one, of OMPI_MCA_*_if_include,
OMPI_MCA_*_if_exclude, FI_*_IFACE, FI_*_DEVICE_NAME, PSM3_NIC, MV2_IBA_HCA, I_MPI_HYDRA_IFACE, MPICH_INTERFACE_HOSTNAME
and NCCL_SOCKET_IFNAME. It must still adopt the job's value where it has none, as --join does now.

## Test

Case `late-seeds-spare-loses-its-mpi-interface`, which is expected to fail.
