# Every `Comm.Idup` of mpi4py fails

## Found by

Tester of the clients.

## Symptom

A Python program calls `comm.Idup()`. There is no fault.

Promise: M24, `MPI_Comm_idup` gives the library's results, and `python3 model.py` runs as under `mpiexec`.

Expected: status 0 and `rank count 2`. Got: `mpi4py.MPI.Exception: MPI_ERR_COMM: invalid communicator`, and status 1.

Frequency: every run, with mpi4py 3.1 on Open MPI 4, and mpi4py 4.1 on Open MPI 5, MPICH 5 and Intel MPI. mpi4py's own tests
`testIDup` and `testIDupWithInfo` fail likewise. The control, with `comm.Dup()`, passes. 4d09dfa5 has it too.

## Cause

mpi4py calls `MPI_Comm_set_errhandler` on the duplicate before the request is complete, which the libraries accept.
`mpi-wrappers/src/communicator.rs` `start_duplication` registers it with the real handle 0 until `finish_duplication`, and
`error_handler.rs` `handle_set` passes that 0 to the library.

## Fix

The wrapper records the handler of an incomplete duplicate, and sets it when the duplication ends.

## Cost

None.

## Test

Case `python-idup-gets-invalid-communicator`.
