# Eager message with synchronous envelope ends job

## Found by

Tester of MPI.

## Symptom

under images with `respare_checkpoint`, an eager message crosses the call, and has the peer and tag of an `MPI_Ssend`
that completed earlier. One step of the sender takes 1.3 s.

Expected: the result of `mpiexec`, as without the slow step. Got: status 2, "a rank cannot reach its checkpoint call
until another has left its own", which is false.

Frequency on 4d09dfa5: 2 of 2; control 0 of 1.

## Cause

`mpi-wrappers/src/checkpoint_wait.rs` `check_buffered_envelopes` compares the buffered envelopes with those of all
synchronous sends since the last cut, including the completed ones.

## Fix

The sender counts the sends after its latest synchronous one, by envelope, and the receiver counts the unmatched
messages after the drain. The job ends only if the synchronous message is among those. Until the first cut in a
checkpoint call, and at a refused cut, the counts are unknown and the envelope alone decides, as before.
See [the design](../cut-effects-design.md).

## Cost

A hash and a lookup per send, in an epoch in which a program with checkpoint calls has sent synchronously. Counted, not
measured.

## Test

Case `eager-message-with-synchronous-envelope-ends-job`.
