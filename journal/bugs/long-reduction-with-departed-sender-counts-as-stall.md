# Long reduction with departed sender counts as stall

## Found by

Tester of MPI.

## Symptom

all members enter a rooted collective together. The senders leave, and the root stays for over an interval, as in the
gathering of a restart; the case has a slow user operation. Another component communicates meanwhile.

Expected: no rollback, as with `MPI_Allreduce`. Got: a rollback "because only some members have reached one of its
collectives", which is false. The guard then changes nothing, and only slows that communicator.

Frequency on 4d09dfa5: 4 of 4 (Open MPI 4 twice, MPICH 4 and 5); control 0 of 2.

## Cause

`supervisor/src/late_cut/policy.rs` `list_stalls` takes `blocking_count < member_count` for a stall, and so confuses
members that have left with members that have not arrived.

## Fix

Each rank publishes the latest blocking collective that it has entered on each communicator. A collective that every
member is in or past is no stall.
See [the design](../late-cut-design.md).

## Cost

Four stores per blocking collective. Counted, not measured.

## Test

Case `long-reduction-with-departed-sender-counts-as-stall`.
