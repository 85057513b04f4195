# Verify without staging writes through relative link

## Found by

Tester of fixes.

## Symptom

the launch directory has `latest -> ../current/restart`, and its parent has `current -> launch`. The program writes
`latest`.

Expected: the user's `restart` is unchanged. Got: it is overwritten, and verify says OK.

Frequency: 3 of 3; control 0 of 1.

## Cause

`map_link_target` (verify/src/launch_copy.rs) maps only absolute targets, and `list_originals` links each neighbor of
the copy to its original, so `../current` leads to the real launch directory. A link to an outside directory that has a
link back does the same.

## Fix

Open. The finder proposes: also map a neighbor whose canonical path is in the launch directory, and a relative target
that leaves that directory and resolves into it.

## Test

Case `verify-without-staging-writes-through-relative-link`, which is expected to fail.
