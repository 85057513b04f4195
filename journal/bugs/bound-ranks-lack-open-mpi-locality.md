# Bound Open MPI ranks get one communicator each from a split by socket

## Found by

Tester of the clients.

## Symptom

The ranks are bound to cores, which is the default of `--bind` in a Slurm allocation. An Open MPI program calls `MPI_Comm_split_type` with
`OMPI_COMM_TYPE_SOCKET`, `_NUMA` or `_L3CACHE`, as for one writer or one shared window per socket. There is no fault.

Promise: a job leaves the files that it would leave under `mpiexec` (O1).

Expected: the two ranks of one socket form one group, which writes `group-0`, as under `mpiexec` with its default binding. Got: status 0,
a group for each rank, and two files. Sums over such groups would have another order, and a table per socket would exist once per rank.
Unbound ranks get groups of one under `mpiexec` too.

Frequency: every run, with Open MPI 4.1; Open MPI 5 was not run with bound ranks. The control, with `MPI_COMM_TYPE_SHARED`, passes. 4d09dfa5 has it too.

## Cause

From reading: `process-manager/src/pmix/server.rs` registers each rank's host and local rank, but no locality string (`pmix.locstr`) or CPU set.
Open MPI then takes all ranks of a node for unbound. A fix must keep the first generation's groups on a spare with other CPUs.

## Fix

The agent derives a locality string from each rank's CPUs (`cli/src/binding/locality.rs`), and the PMIx server registers those of its ranks. The strings
are part of the job's configuration, so all nodes and generations get the bootstrap node's, as with the processor variables of Intel MPI.

Cost: a new field in the wire format. A bound job now describes each rank to libpmix, as one with several programs does; not measured. On a node with another topology the
groups are those of the bootstrap node. respare binds in blocks, so the groups are those of `mpiexec --map-by core` only if the ranks fill the node.

## Test

Case `bound-ranks-lack-open-mpi-locality`, with Open MPI 4 and 5, and a restore on a spare that binds no rank.
