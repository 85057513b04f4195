# A user operation deadlocks with another Python thread

## Found by

Tester of the clients.

## Symptom

An mpi4py program waits for an `MPI_Iallreduce` whose operation is a Python function, while another thread reads `comm.rank`, as a
logger does. There is no fault.

Promise: "Any thread may call MPI" (docs/mpi.md), and an unmodified program gives the result of `mpiexec`.

Expected: `total 2.0` within a few seconds. Got: the job hangs in its first reductions.

Frequency: every run, with Open MPI 4. A logger that reads the rank once per millisecond also hung it, with Open MPI 4 and MPICH 5.
The control, with `MPI_SUM`, passes. 4d09dfa5 has it too.

## Cause

`mpi-wrappers/src/state.rs`: the completion calls test a request with the state locked, so `operation.rs` `run_callback` runs the
program's function under that lock, and the function waits for the GIL. mpi4py keeps the GIL in local calls such as `MPI_Comm_rank`,
which take no lock in the libraries. Their wrappers (`communicator::get_rank`, `call::forward`) spin in `wait_for_lock`.
By the same order, a C program would deadlock if its operation and a caller of `MPI_Comm_rank` share a mutex. A blocking collective
releases the lock (`run_unlocked`).

## Fix

A thread lends the lock while it runs a user operation. Another thread can borrow it to read a rank or a size, or to translate the
handles of a local call that creates no object. It returns the lock before it calls the library, whose own lock the lender can
hold. Releasing the lock entirely was rejected, since the lender is in the middle of a change of the request table.

Left: other calls that keep the GIL still wait for the operation.

## Cost

Two stores and one atomic exchange per operation that runs in a completion call. Not measured.

## Test

Case `user-operation-deadlocks-with-python-thread`.
