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

An agent keeps its own value of the variables that name a network device, and gets the job's where it has none. Other
settings that differ by host, such as a scratch path, are still the job's, as with `--join`.

An own `_if_exclude` also keeps the job's `_if_include` out, and the reverse.

## Cost

None.

## Test

Case `late-seeds-spare-loses-its-mpi-interface`.
