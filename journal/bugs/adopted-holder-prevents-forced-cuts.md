# Adopted holder prevents forced cuts

## Found by

Tester of fixes.

## Symptom

no fault. With --share-unwritten-pages, a rank that is itself a child subreaper (the flag survives a wrapper's `exec`)
adopts its `respare-holder`. It then computes without MPI calls.

Expected: epochs from forced cuts, as on 1c3bbe16 (3 in 6 s). Got: no epoch in 50 intervals.

Frequency: 4 of 4; control 0 of 2; 1c3bbe16 0 of 1. 4d09dfa5 refuses all cuts of such a rank
(subreaper-adopts-holder), so the case has status 2 there..

## Cause

`has_command` (rank/image/src/forced_cut.rs) takes any child for a command, and defers the cut until the program reaps
one, which it never does. `check_children` (kernel-state/src/children.rs) accepts holders.

## Fix

A child defers a forced cut for only 0.8 s, once until the rank reaps one. An adopted holder therefore delays the first forced
cut, and no later one.

## Cost

That delay.

## Test

The case `adopted-holder-prevents-forced-cuts`.
