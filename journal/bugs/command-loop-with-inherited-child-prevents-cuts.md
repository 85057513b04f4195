# Command loop with inherited child prevents cuts

## Found by

Tester of fixes.

## Symptom

the wrapper script is `exec > >(cat); exec ./model`, so the rank inherits a child. Rank 0 then loops over `system("sleep
2")` without MPI calls, and the other rank waits in `MPI_Barrier`.

Expected: epochs between the commands, as with `./model | cat` (the control). Got: no epoch in 40 intervals.

Frequency: 4 of 4; control 0 of 1; 4d09dfa5 1 of 1; 1c3bbe16 1 of 1.

## Cause

`has_command` (rank/image/src/forced_cut.rs) is false whenever `get_inherited_child_ids()` is not empty, so the forced
cut is never deferred, meets the command, and is refused.

## Fix

Any child defers a forced cut. A rank with an inherited child serves it when it reaps a child, although one remains. Comparing
the lists of children was not chosen, since that reads `/proc` in a signal handler every 10 ms.

## Cost

The first forced cut of such a rank comes 0.8 s later.

## Test

The case `command-loop-with-inherited-child-prevents-cuts`.

## Attempts that missed every command's end

The case failed once in a loaded run of the tests, and 2 of 12 times on four shared CPUs. A cut waited only 0.8 s for a command of 2 s, and the delays between refused
epochs could keep that phase. If the last two children have ended at most 5 s apart, the cut now waits for up to twice that period; the case then passed 24 of 24 there.
The ranks that are in the cut wait that much longer. Loops over longer commands still depend on the phase.
