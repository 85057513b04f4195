# A query that has borrowed the state lock stalls cuts

## Found by

Tester of the fixes.

## Symptom

A regression of 76f608ee, with Open MPI and MPICH and no fault. With `MPI_THREAD_MULTIPLE`, two threads call `MPI_Reduce_local` with
a user operation that calls `MPI_Type_size`, while the main thread communicates.

Expected an epoch at every interval. Instead about every second cut stops all ranks for 5 s, and is then aborted with "has a thread
that did not stop within 5s". A run of 14 s had not ended after 20 s, and had one epoch in that time. The case shows it every time.
With one such thread it passes, as does the build before the fix (d707c607).

## Cause

`forward` in crates/rank/mpi-wrappers/src/call.rs drops a borrowed lock, but keeps a `CriticalSection` around `real_call.run()`.
`MPI_Reduce_local` then runs the user operation without the lock. A third thread takes the lock and begins a cut, which waits for
that section, while the operation's MPI call waits in `wait_for_lock`, which assumes that it is outside any section.

## Fix

`MPI_Reduce_local` takes the state lock and does not borrow it, as before that commit.

## Cost

Such calls of several threads run one at a time again.

## Test

Case `concurrent-user-operations-stall-cut`.
