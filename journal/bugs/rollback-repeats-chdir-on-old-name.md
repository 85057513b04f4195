# A rollback repeats `chdir` on a name that the user has renamed

## Found by

A tester's lead; reproduced by a developer.

## Symptom

Since the last epoch, a rank has entered a directory and written there. The user renames it, and the job rolls back. The repeated
`chdir` gets `ENOENT`, and a program that ignores that writes to its earlier directory.

## Cause

Only the directories that are held at the resumed epoch follow a rename.

## Fix

Open. An attempt let as many calls as the rollback had undone follow the rename. This case passed, but the program then overwrote
archived files: `..` led to the new parent (repeated-chdir-strands-program-in-archive.md), and a call that was not repeated
redirected a much later one (unrepeated-chdir-enters-archived-directory.md). It was undone.

## Cost

None.

## Test

Case `rollback-repeats-chdir-on-old-name`, which is expected to fail.
