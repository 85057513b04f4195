# A descriptor, a restore and unsealed changes miss the user's rename

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The user renames a directory that a rank holds, and creates another under its name. A descriptor of it, and a rank that
is restored from the epoch that created it, used the new directory and overwrote its result, with status 0. A file that
the rank had written there and that was not sealed was missing for it, and was published under the old name.

## Cause

Views, working copies and images know a directory only by its name.

## Fix

Handles follow the published inode; see
[working-directory-misses-user-rename.md](working-directory-misses-user-rename.md). Each seal writes a marker
with the directory that is held under each name. A restore asks the agent for it (`Operation::FindRenamedDirectory`),
and a repeated initialization's `chdir` is redirected. If a call through a renamed handle has changed an entry since the
last seal, the next seal fails, and the job repeats the call in the renamed directory.

Left: changes that are sealed but not published at the rename, a directory that the search misses, a separate output
directory, and FUSE without creation times.

## Cost

Counted: one marker per held directory, worker and epoch, and one request per directory at a restore. One rollback per
rename that meets unsealed changes.

## Test

Cases `held-directory-misses-user-rename` and `regions-restore-enters-replacement-of-working-directory`.
