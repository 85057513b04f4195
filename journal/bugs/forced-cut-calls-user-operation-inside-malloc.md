# Forced cut calls user operation inside malloc

## Found by

Tester of MPI.

## Symptom

an OpenMP program begins `MPI_Iallreduce` with a user operation that allocates a temporary, as gfortran does for an
automatic array. It then computes with `realloc` and `free` until a cut is forced.

Expected: the result of `mpiexec`, where the operation runs only inside MPI calls. Got: the rank deadlocks on
`main_arena` (seen in gdb), the job rolls back once, deadlocks again, and never ends.

Frequency on 4d09dfa5: 3 of 3 (Open MPI 4 twice, MPICH 4); control 0 of 2.

## Cause

`mpi-wrappers/src/cut.rs` `serve_forced_cut` makes the library progress inside the signal handler, and `operation.rs`
`run_callback` then calls the program's function on top of the interrupted code. By reading, a process without threads
corrupts its heap instead, and an operation that shares a static work array with that code gives a wrong result.

## Fix

A rank ignores the forcing signal while a nonblocking or persistent collective with a user operation is incomplete.
See [the design](../cut-effects-design.md).

## Cost

No forced cut during such a collective; the cut falls in the rank's next MPI call.

## Test

Case `forced-cut-calls-user-operation-inside-malloc`.
