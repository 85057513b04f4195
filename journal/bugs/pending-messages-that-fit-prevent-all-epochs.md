# Pending messages that fit prevent all epochs

## Found by

Tester of fixes.

## Symptom

Messages that are pending at every cut exceed a quarter of the node's memory, but fit it together with the state. Here 4
ranks each keep 16 MiB pending for an output rank with --node-memory 240M; with them that rank has about 85 MiB.

Expected: epochs, as in 4d09dfa5, which saves them in blocking mode and recovers from a kill. Got: every cut is
declined, and no epoch is ever saved.

Frequency: see the last line; control passes..

## Cause

`can_buffer` (mpi-wrappers/src/drain.rs) demands MEMORY_FACTOR = 4 times the bytes, where blocking mode needs 2. By
reading only: it also compares them with MemAvailable, from which the heap and snapshots of the previous drain are
already subtracted, and counts `buffered_bytes` that are already allocated.

## Fix

The factor is 3, without the margin. Messages that would fit only in blocking mode, between a third and a half of the
free memory, still postpone the cut. The check does not know the mode, and too low a factor ends the job.

## Cost

A drain can leave no margin.

## Test

Case `pending-messages-that-fit-prevent-all-epochs`.
