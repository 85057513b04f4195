# A reset MPI connection ends the job

## Found by

Tester of node and network faults. It is known bug K53.

## Symptom

One TCP reset ended the job with "called MPI_Abort with error code 14", although the program never calls it.

## Cause

The abort of the library's fatal error handler counted as the program's.

## Fix

The rank records the program's `MPI_Abort`, and the lower half's `exit`, in the control block. Any other abort is a
crash, and causes a rollback.

The first version reported that crash at once. MPICH 5 passes an `MPI_Abort` on a duplicate communicator to its other
members, whose crashes would then take precedence and roll the job back. So the report is 2 s late.

That version also rolled back four times for an invalid argument, which the release had reported at once. The abort's
code is the error class, so the classes of arguments and of truncation now end the job. `MPI_ERR_BUFFER` still rolls back,
since its number, 1, is also the status of internal errors.

A program with `MPI_ERRORS_RETURN` exits or aborts by itself. So the rank records that a call other than MPI-IO has
returned a class that a lost connection can cause, and a later error exit or `MPI_Abort` is then a crash too.

These still end the job: with regions, a library
that calls `exit` (MPICH 5 outside `MPI_COMM_WORLD`), or that fails outside the observed calls of the main thread; under
a launcher without PMI-1, a rank that exits before its proxy.

## Cost

An error of such a class that is the program's own, or an error exit at any time after one, ends the job only after four
rollbacks of at least 2 s each, with the same status and output.

## Test

Case `reset-mpi-connection-ends-job`. Case `fatal-mpi-error-rolls-back` also checks that the program's own abort or exit
causes no rollback, nor does an invalid argument. Its transport error is a generalized request that fails with `MPI_ERR_OTHER`.
