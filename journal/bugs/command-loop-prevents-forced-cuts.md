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

A rank that has a child ignores a forced cut for 0.8 s, and then refuses it as before. In both cases it serves a late cut for up
to 1 s when it next reaps a child, as `system` and `pclose` do. So the commands can have any length, and need no gap.

The first attempt ignored the cut for as long as the child lived. `refusals_of_forced_cuts_do_not_end_the_job` failed, since no
warning named the child any more.

## Cost

Pauses of about 2% of the run time, if another rank is outside MPI too; see
[deferred-cuts-idle-ranks-with-short-commands.md](deferred-cuts-idle-ranks-with-short-commands.md).

## Test

The case `command-loop-prevents-forced-cuts`.
