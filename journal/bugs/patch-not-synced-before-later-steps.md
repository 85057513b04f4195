# A pointer became durable before the restart that it names

## Found by
Review of file errors.

## Symptom
After a power loss during a publication, the pointer named a truncated restart, and the old restart was gone.

## Cause
Updates in place were synced after all steps of the epoch, and their intents were removed before that.

## Fix
Each update is synced through its descriptor, before its intent goes. Around a step on another mount than the staging directory,
the changed directories and the intent are synced too, since two file systems commit in no common order. `plans/` is synced.

## Cost
The syncs of updates in place are serial, where 8 ran at once; one took about 1 ms on the development disk. The total is not
measured.

## Test
The case `patch-not-synced-before-later-steps`.
