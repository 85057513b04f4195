# A rollback repeats `chdir` on a name that the user has renamed

## Found by

A tester's lead; reproduced by a developer.

## Symptom

Since the last epoch, a rank has entered a directory and written there. The user renames it, and the job rolls back, since those changes have the old name. The repeated
`chdir` gets `ENOENT`, as if the rename had come first, and a program that ignores that writes to its earlier directory.

## Cause

Only the directories that are held at the resumed epoch follow a rename.

## Fix

Open. The repeated steps would have to see the old name up to the call at which the first ones met the rename, and no record has that position.

## Test

Case `rollback-repeats-chdir-on-old-name`.
