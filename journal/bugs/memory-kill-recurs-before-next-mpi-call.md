# Memory kill recurs before next mpi call

## Found by

Tester of the core.

## Symptom

No fault. An unmodified MPI program has a peak that fits only beside a packed snapshot. The peak directly follows the
MPI call at which the saved epoch was cut, as in a restart writer after its gather.

Expected: one rollback, a packed epoch and status 0, as when MPI calls precede the peak (the control). Got: no epoch
follows any rollback, the worker is replaced, and the job ends with status 2 after 6 OOM kills.

Frequency: 4 of 4; control 0 of 1.

## Cause

`hold_first_call` sets the limit of checkpoint calls (supervisor/src/rank.rs), so it holds no program without them. Such
ranks run on after their restore, and are cut only at a later MPI call, about two steps on. A remainder of the fix of
`memory-kill-repeats-before-packed-epoch`, whose program has checkpoint calls.

## Fix

A restored rank that finds its first call held stays in the MPI call of its cut. It waits there for the next request, and takes
that cut before the program continues. Each of the two waits ends after 30 s.

## Cost

None without an OOM kill. The other threads of a rank are not held.

## Test

The case `memory-kill-recurs-before-next-mpi-call`.
