# Transfer deadline discards forced cuts

## Found by

Tester of MPI.

## Symptom

the ranks have a long step without MPI calls. The interval is 64 failure timeouts, the ratio of 128 s to the default.

Expected: an epoch 2 intervals after the previous one, as with a longer failure timeout. Got: three epochs are aborted
with "it missed its deadline", and the first forced epoch follows after 5.1 intervals. By the same rule, an interval of
10 min needs 7 intervals, or 70 min.

Frequency on 4d09dfa5: 2 of 2; control 0 of 1.

## Cause

`protocol/src/coordinator/epochs.rs` `decide_open_epoch` starts the transfer deadline when it chooses the cut, so it
includes the wait for the ranks. The aborted cut is still forced after a whole interval, and then discarded
(`abandon_epoch`). The next epoch waits another interval, with a deadline that is only doubled. `reduce_deadline_count`
resets it after each quick epoch, so this recurs in every long phase.

## Fix

The deadline begins with the first worker's snapshot, or two checkpoint intervals after the choice of the cut. A forced
cut is due after one.
See [the design](../late-cut-design.md).

## Cost

An epoch in which no worker ever answers is aborted two intervals later.

## Test

Case `transfer-deadline-discards-forced-cuts`.
