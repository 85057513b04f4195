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

If a released rank only blocks in the library, and no member leaves that collective, the release is not counted. After
the rollback that rank stays in the guard of that collective.
See [the design](../late-cut-design.md).

## Cost

One rollback for each such collective, which discards the time since the release.

## Test

Case `guard-release-ends-epochs-of-correct-program`.
