# A rollback repeats `chdir` on a name that the user has renamed

## Found by

A tester's lead; reproduced by a developer.

## Symptom

Since the last epoch, a rank has entered a directory and written there. The user renames it, and the job rolls back, since those
changes have the old name. The repeated `chdir` gets `ENOENT`, as if the rename had come first, and a program that ignores that
writes to its earlier directory.

## Cause

Only the directories that are held at the resumed epoch followed a rename.

## Fix

Each worker counts its ranks' `chdir` calls by name and by seal, with the directory's inode (staging/src/directory_changes.rs).
After a rollback, as many calls as it has undone follow the rename if the name is absent. Later calls fail, as in a plain run. If
the name exists again, all calls see a run in which the rename came first.

Left: the counts are in the worker's memory, so a spare lacks them, and other calls by the old name fail when they are repeated.
Both are changes of an input that repeated steps read (`rollback-rereads-edited-input`).

## Cost

Counted: a few lookups per `chdir`, and one table entry per rank and name since the last published epoch.

## Test

Case `rollback-repeats-chdir-on-old-name`; all three variants fail without the fix.
