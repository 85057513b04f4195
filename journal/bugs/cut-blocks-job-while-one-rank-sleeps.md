# Cut blocks job while one rank sleeps

## Found by

Tester of MPI.

## Symptom

one rank, such as an I/O server, a coupler or a slow component, calls MPI only once per second. The others run steps of
10 ms. The checkpoint interval is automatic.

Expected: under 5% of the run time is lost. Got: the stepping ranks are blocked for 21.7 of 54.6 s (40%), in pauses of
up to 2 s, while the 14 epochs report a total `cost_seconds` of 0.18. The interval therefore stays at about 1 s.

Frequency on 4d09dfa5: 4 of 4 (Open MPI 4 three times, MPICH 4); control 0 of 2.

## Cause

`mpi-wrappers/src/negotiation/mod.rs` holds and freezes the other ranks for one or two of the slow rank's periods in
every cut. `types/src/interval.rs` `estimate_save_cost` caps the measured slowdown at `save_time`, which starts only
after the negotiation, and `image/src/cut.rs` `take_requested_cut` starts the stall there too.

## Fix

A rank that rarely calls MPI stays in its call until the cut is agreed, and the time of holds counts as stall. See
[late-cut-design.md](../late-cut-design.md).

## Cost

Such a rank waits for up to 5% of its time without a call, and at most 250 ms, while a cut is requested. In one run of the case
the other ranks were blocked for 0.3 of 33 s, against 21.7 of 55 s.

## Test

The case `cut-blocks-job-while-one-rank-sleeps`. `interval-ignores-holds-for-slow-ranks` has two such ranks.
