# A Python program cannot create a window with Open MPI 4 on one host

## Found by

Tester of the clients.

## Symptom

An mpi4py program, which requests `MPI_THREAD_MULTIPLE` by default, allocates a window of all ranks. It runs with Open MPI 4 on one
host, with the default of one rank per worker. There is no fault.

Promise: `respare run --ranks 2 -- python3 model.py` replaces `mpiexec -n 2`, with windows of every kind (docs/mpi.md, M22).

Expected: `total 2.0`. Got: `MPI_ERR_WIN: invalid window` and status 1, as for `MPI_Win_create` and `MPI_Win_create_dynamic` in C.
`mpiexec` fails alike if it is restricted to TCP, so this differs only for a job that `mpiexec` would run on one host.
With all ranks on one worker, and with Open MPI 5, the windows are created.

Frequency: every run. The control, with `MPI_THREAD_SERIALIZED`, passes. 4d09dfa5 has it too.

## Cause

Workers on one host are separate nodes to MPI. `process-manager/src/environment.rs` `configure_libraries` enables `osc/pt2pt` for
their windows, but that component refuses `MPI_THREAD_MULTIPLE`.

## Fix

If a rank with images requests `MPI_THREAD_MULTIPLE` of Open MPI 4, all workers are on one host without a fabric device, and the user has
not selected the components, the lower half enables `osc/ucx` instead of `osc/pt2pt`. `osc/rdma` does not run over `btl/tcp`, and over
`btl/ofi` the program took 6 s instead of 2 s. Five variants of `windows.c` print the same digests with `osc/ucx` as with `osc/pt2pt`.

Left: regions, where the agent does not know the thread level, and an Open MPI 4 that is built without UCX.

## Cost

Each such rank loads UCX: 1 MB more resident memory for mpi4py.

## Test

Case `python-window-fails-between-local-workers`.
