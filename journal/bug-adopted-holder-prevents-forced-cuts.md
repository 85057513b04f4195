# Adopted holder prevents forced cuts

## Found by

Tester of fixes.

## Symptom

no fault. With --share-unwritten-pages, a rank that is itself a child subreaper (the flag survives a wrapper's `exec`)
adopts its `respare-holder`. It then computes without MPI calls.

Expected: epochs from forced cuts, as on /work/test-core (3 in 6 s). Got: no epoch in 50 intervals.

Frequency: 4 of 4; control 0 of 2; /work/test-core 0 of 1. /work/base refuses all cuts of such a rank
(subreaper-adopts-holder), so the case has status 2 there..

## Cause

`has_command` (rank/image/src/forced_cut.rs) takes any child for a command, and defers the cut until the program reaps
one, which it never does. `check_children` (kernel-state/src/children.rs) accepts holders.

## Fix

Open. The finder proposes: let `has_command` use the rule of `check_children`, which also fixes
command-loop-with-inherited-child-prevents-cuts. Such a rank also keeps one zombie holder per epoch, which nobody reaps
(also on /work/test-core).

## Test

Case `adopted-holder-prevents-forced-cuts`, which is expected to fail.
