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

`map_link_target` also maps a relative target that leaves the launch directory and leads back into it. A path that the
program itself leads out of the copy and back in counts as one in another directory, which the manual excludes.

## Cost

None.

## Test

Case `verify-without-staging-writes-through-relative-link`.
