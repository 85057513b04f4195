# Renamed directory abandons saved epoch

## Found by

Tester of upgrades and verify.

## Symptom

A job that writes its restarts to an absolute path is killed during a publication. The user renames the launch
directory, and runs the next job there.

Expected: pointer 3 and three restarts. Got: pointer 1 and one restart, with only a warning. The epoch is marked as
abandoned for good.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/publisher/src/late_publication.rs, abandon_relocated_epoch does not tell a rename from a copy, nor an absolute path
from a relative one that leaves the directory.

## Fix

`find_moved_tree` tells a rename from a copy by the inode. After a rename, only an outside path that has moved too
abandons the epoch. See [saved-output-files-design.md](../saved-output-files-design.md).

## Cost

None.

## Test

The case `renamed-directory-abandons-saved-epoch`.
