# Lost mount of one worker blocks sigterm

## Found by

Tester of the core.

## Symptom

All agents get SIGTERM while the coordinator confirms one worker's mount errors, which takes 6 s or 30 s. Default
layout, with two idle spares.

Expected: that worker is replaced, every rank gets the signal, and the program writes its restart. Got: both parity
nodes and both spares exit with 143 after 2 s, the job ends with status 1, and no restart exists.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`decide_entry` (coordinator/mod.rs) skips `decide_signal` while `is_confirming_lost_mount`. After one failure timeout
each agent takes the unlogged signal for its own host's shutdown.

## Fix

`decide_signal` is an urgent decision. See [termination-design.md](../termination-design.md).

## Cost

None.

## Test

Case `lost-mount-of-one-worker-blocks-sigterm`.
