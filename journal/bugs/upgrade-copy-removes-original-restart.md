# Upgrade copy removes original restart

## Found by

Tester of upgrades and verify.

## Symptom

A job of 64bc346 that writes to ../restarts is killed during a publication. The user backs the experiment up with `cp
-a`, `rsync -a` or `tar`, and runs this build in the copy.

Expected: each pointer names an existing restart. Got: the command in the copy rotates the original's restarts. The copy
has pointer 4 and only restart-2, and the original has pointer 2 and only restart-4; all statuses are 0.

Frequency on 4d09dfa5: 3 of 3 with the old build, 1 of 1 without the marker; control 0 of 3.

## Cause

node/publisher/src/launch_record.rs, find_previous_path reads only the marker `state-root`, which 64bc346 does not
write, so abandon_relocated_epoch sees no copy.

## Fix

Without the marker, `find_previous_path` reads the path from the launch record.

## Cost

None.

## Test

The case `upgrade-copy-removes-original-restart`, which removes the marker, or runs the build in `OLD_BUILD_DIRECTORY`.
