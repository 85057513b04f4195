# `idle-rank-past-unlogged-collective-saves-no-epoch`

## Found by

The developer of the fix for `idle-rank-past-final-reduce-ends-job`, whose remainder it is.

## Symptom and cause

No epoch is saved, and the job later ends with status 2, if an idle rank has passed a collective that `replay.rs` does not log, or
if it then waits where it makes no offer.

## Fix

The log now retains a call's derived datatype and user operation beyond the program's free, and copies the elements through `MPI_Pack`,
since the gaps of a buffer can be unreadable. A call with a user operation is logged only if the library has not run the callback on this
rank, as on a leaf: a repeated callback could have side effects, or read variables that have changed.

A rollback and a guard (bounded-cut.md) cover the rest: the calls that docs/mpi.md lists as not repeatable, intercommunicators, and the waits without an offer. A rank that waits in a receive or on another communicator could block in the repeated call while others wait
for it; that deadlock was `repeated-reduction-deadlocks-restore`.

## Cost

A pack and an unpack of up to 64 KiB per rooted collective with a derived datatype. Up to 64 freed objects per rank stay alive. Not measured.

## Test

`idle_rank_past_user_objects` in `mpi-tests/tests/cuts.rs`.
Case `idle-rank-past-unlogged-collective-saves-no-epoch`. It stops at its first failing variant.
