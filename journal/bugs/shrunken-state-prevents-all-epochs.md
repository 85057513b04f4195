# Shrunken state prevents all epochs

## Found by

Tester of memory.

## Symptom

The state shrinks from blocking size (44% of the node) to background size (28%), and the first epoch after that is
aborted, here by the death of the parity node.

Expected: a blocking epoch, which fits. Got: every later epoch is aborted with "cannot allocate 92769235 bytes of shared
memory", no epoch is saved until the program ends, and stderr has no warning that protection is aging.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

supervisor/src/budget.rs `has_room_for_mode` assumes two buffers of the new size, although the saved snapshot has the
old one. So each epoch is a background one, and `store_buffer` in buffers.rs refuses it without any effect on the next.

## Fix

Background mode counts the length of the saved snapshots, if that exceeds the present state.

## Cost

None.

## Test

The case `shrunken-state-prevents-all-epochs`.
