# Command loop with inherited child prevents cuts

## Found by

Tester of fixes.

## Symptom

the wrapper script is `exec > >(cat); exec ./model`, so the rank inherits a child. Rank 0 then loops over `system("sleep
2")` without MPI calls, and the other rank waits in `MPI_Barrier`.

Expected: epochs between the commands, as with `./model | cat` (the control). Got: no epoch in 40 intervals.

Frequency: 4 of 4; control 0 of 1; /work/base 1 of 1; /work/test-core 1 of 1.

## Cause

`has_command` (rank/image/src/forced_cut.rs) is false whenever `get_inherited_child_ids()` is not empty, so the forced
cut is never deferred, meets the command, and is refused.

## Fix

Open. The finder proposes: compare the actual children with the inherited ones, as `check_children`
(kernel-state/src/children.rs) does.

## Test

Case `command-loop-with-inherited-child-prevents-cuts`, which is expected to fail.
