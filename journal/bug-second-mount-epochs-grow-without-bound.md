# Syncs on a second mount made each epoch longer

## Found by
Tester of the file fixes.

## Symptom
With results on another mount, each epoch took several times as long as the one before.

## Cause
The syncs of `bug-patch-not-synced-before-later-steps.md` had no budget there.

## Fix
Intermediate versions on other mounts share the budget. Last versions are always synced.

Left: On a second file system, a power loss during a publication that has spent its sync budget can leave an intermediate version
that the next run keeps, with a warning, as another writer's.

## Cost
None.

## Test
The case `second-mount-epochs-grow-without-bound`.
