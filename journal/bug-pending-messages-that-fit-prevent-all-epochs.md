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

Open. The finder proposes: Use the budget's own rule for state plus messages (2 copies, or 3 in background mode), and
charge only the growth beyond the previous epoch against MemAvailable.

## Test

Case `pending-messages-that-fit-prevent-all-epochs`, which is expected to fail.
