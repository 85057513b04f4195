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

Open. The finder proposes: count the time for which ranks are held or frozen as stall. Better, force the ranks that are
outside MPI as soon as others are held, which costs milliseconds. With `--checkpoint-interval 5s` and a period of 1.5 s,
no cut is forced at all, and 32% is lost.

## Test

Case `cut-blocks-job-while-one-rank-sleeps`, which is expected to fail.
