# Copy with second file system refuses jobs

## Found by

Tester of upgrades and verify.

## Symptom

A job that writes to a second file system is killed during a publication. Its directory is moved to another file system,
or copied with `cp -a`, `rsync -a` or `tar`.

Expected: the next command warns and runs, as it does after a rename. Got: status 2 for every `run` there: "cannot
complete the publication ... is a copy of" a path that no longer exists.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/publisher/src/claim.rs, complete_last_publication calls check_original before abandon_relocated_epoch can decide.

## Fix

`abandon_relocated_epoch` alone decides, and counts remote staging directories as outside paths. The earlier check of
the original is gone. See [saved-output-files-design.md](../saved-output-files-design.md).

## Cost

None.

## Test

The case `copy-with-second-file-system-refuses-jobs`.
