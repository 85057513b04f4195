# Command loop prevents forced cuts

## Found by

Tester of MPI.

## Symptom

rank 0 loops over `system()` calls of 0.5 s, with 20 ms of computation and no MPI call between two. The other rank waits
in `MPI_Barrier`.

Expected: epochs between the commands, as when the loop calls `MPI_Iprobe` there. Got: no epoch in 30 intervals.

Frequency on 4d09dfa5: 2 of 2; control 0 of 1.

## Cause

inferred. `supervisor/src/late_cut/mod.rs` `force_ranks` signals the rank at any time, so nearly every forced cut meets
the child and is refused, and `choose_remedy` does nothing while `has_stuck_rank` is set.

## Fix

Open. The finder proposes: let `serve_forced_cut` ignore the signal while the rank has a child, and serve a forced cut
when `system`, `pclose` or `waitpid` returns.

## Test

Case `command-loop-prevents-forced-cuts`, which is expected to fail.
