# Cut buffers all pending sends at receiver

## Found by

Tester of MPI.

## Symptom

the usual serial restart: every rank calls `MPI_Send` with its state, and rank 0 receives and writes one after the other
in a single buffer. A cut falls in that phase. The case has 16 ranks of 32 MiB, and `prlimit --data` of 320 MiB stands
for the node's memory.

Expected: status 0, as under `mpiexec` with the same limit. Got: rank 0 aborts with "memory allocation failed" in every
generation, and the job ends with status 134 after 4 rollbacks, without any fault.

Frequency on 4d09dfa5: 3 of 3 (Open MPI 4 twice, MPICH 4); control 0 of 2.

## Cause

`mpi-wrappers/src/drain.rs` `buffer_unexpected_messages` receives every pending rendezvous message into the receiver's
heap, without a bound. Rank 0 thus needs the state of all ranks, and its image holds it too: without the limit,
`state_bytes` grew from 532 to 916 MiB. For 4,096 ranks of 2 GB that would be 8 TB. The manual names no such limit.

## Fix

Before a drain, the ranks add up the incomplete sends by receiver. If a receiver has no memory for them, the cut is
declined before any message is matched. That refusal never ends the job. Not covered: a rank that waits in
`respare_checkpoint` for blocked senders still buffers all their messages, since they cannot reach their calls
otherwise.
See [the design](../cut-effects-design.md).

## Cost

No epoch while such messages are pending; the job warns. One more sum over all ranks per drain, and up to three more
above 16 MiB in flight. One `MPI_Type_size` per incomplete send of a derived datatype. Counted, not measured.

## Test

Case `cut-buffers-all-pending-sends-at-receiver`.
