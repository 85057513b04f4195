# A dead port on MPI's own network fenced no node

## Found by

Tester of open leads.

## Symptom

The job rolled back onto the same nodes until it failed.

## Cause

Links were probed only at the agents' addresses.

## Fix

Each agent reports the interfaces and RDMA ports that it has seen up and that are down. When ranks hang or fail, such a
worker is replaced if a successor has all its ports, and such spares are assigned last. A lost port alone fences
nothing, since the job may not use it. `mpi-network-loss-fences-no-node` covers a fault that keeps the port up.

## Cost

Each agent lists its ports five times per second; not measured. A program's own failure beside an unrelated lost port is
repeated once.

## Test

The case `mpi-network-failure-fences-no-node`.
