# `race-for-removed-name-has-other-winner`

## Found by

A tester of the fix of `repeated-wrapper-race-has-other-winner`.

## Symptom

If the wrapper first removes the directory that an earlier job has left, the `mkdir` race for that name can have another
winner after a restore. Release 0.3.0 does the same.

## Cause

`initialization/races.rs` records a lost race only for a name without a published entry, and the removed directory still is one.

## Fix

Every exclusive creation that finds an entry counts as lost. A whiteout ends the repeated loser's wait only if the name is
new, since that of an older name does not show that the winner has made its call.

Left: a race that the kernel decided because both agents had found the name absent, a test that precedes the creation,
names in temporary directories, and a new name that the script creates and removes before the race.

## Cost

A restore takes 5 s longer if the winner has already removed such a name again.

## Test

Case `race-for-removed-name-has-other-winner`.
