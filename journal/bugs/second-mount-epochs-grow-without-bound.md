# Syncs on a second mount made each epoch longer

## Found by
Tester of the file fixes.

## Symptom
With results on another mount, each epoch took several times as long as the one before.

## Cause
The syncs of `patch-not-synced-before-later-steps.md` had no budget there.

## Fix
Intermediate versions on other mounts share the budget. Last versions are always synced.

A power loss could then set a file back by several steps, and the next run kept it as another writer's. That run now accepts the
time of any applied step (`next_command_completes_a_file_that_is_several_versions_behind`).

For a file that the power loss has removed, or has left with the time of a write, see `publishing-versions.md`.

## Cost
None.

## Test
The case `second-mount-epochs-grow-without-bound`. It can time out on a disk that other work keeps busy, with or without the second
mount: see [slow-publication-makes-epochs-grow.md](slow-publication-makes-epochs-grow.md).
