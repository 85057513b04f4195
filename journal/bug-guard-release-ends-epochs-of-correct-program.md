# Guard release ends epochs of correct program

## Found by

Tester of MPI.

## Symptom

a correct program. An idle rank waits in `MPI_Reduce_scatter`, and the busy ranks poll with `MPI_Iprobe` for 10 s
between phases of ordinary steps.

Expected: one rollback, and then epochs. Got: 4 rollbacks without a fault, and after the fourth pause no epoch for the
rest of the run (45 s at the end of the case).

Frequency on 4d09dfa5: 2 of 2; control 0 of 1.

## Cause

`supervisor/src/late_cut/policy.rs` `choose_remedy` takes each pause for a deadlock and releases the guards. The idle
rank then enters the library's call, which stalls again, and after `MAX_RELEASE_COUNT` that stall is ignored.

## Fix

Open. The finder proposes: count a release only if the released rank has left its collective, and otherwise mark that
collective as one whose guard is never released. By reading, `MPI_Alltoallv`, collective file calls and passed short
rooted calls behave alike.

## Test

Case `guard-release-ends-epochs-of-correct-program`, which is expected to fail.
