# MPI's progress thread ends the job when it calls a user operation

## Found by

Tester of the clients.

## Symptom

The job has `MPIR_CVAR_ASYNC_PROGRESS=1` or `I_MPI_ASYNC_PROGRESS=1`, the usual way to overlap nonblocking collectives with
computation, and the program begins an `MPI_Iallreduce` with its own operation, such as a reproducible sum. There is no fault.

Promise: an unmodified program gives the result of `mpiexec`. Neither docs/mpi.md nor the known issues exclude asynchronous progress.

Expected: status 0 and the sum. Got: `respare: a thread of the MPI library has called the application`, and `rank 1 exited with
status 2`, at the first operation that the progress thread runs. Which thread runs it depends on timing, so a job can end late.

Frequency: every run, with MPICH 4, MPICH 5 and Intel MPI. The control, without the progress thread, passes, and so do blocking
reductions with that thread. 4d09dfa5 has it too.

## Cause

`image/src/lower.rs` `call_upper` has no upper thread pointer for a thread that the library has created, and calls `_exit(2)`.
`mpi-wrappers/src/required_variables.rs` does not turn asynchronous progress off for the lower half.

## Fix

If a variable requests asynchronous progress, the first `MPI_Op_create` starts an idle thread, whose thread-local storage the
library's threads use in turn (`image/src/proxy_thread.rs`). Turning asynchronous progress off was rejected: it would slow down or
hang programs that work.

Left: an operation that calls MPI on the progress thread can deadlock with a thread that waits in MPI. The job then ends after 60
s, with that cause.

## Cost

One more thread in such a rank.

## Test

Case `progress-thread-calls-user-operation`.
