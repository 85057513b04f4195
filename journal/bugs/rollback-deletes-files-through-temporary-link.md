# A rollback deleted files through a temporary link

## Found by

A tester.

## Symptom

A program copied `data` to `$TMPDIR/data`, and after a saved epoch replaced the copy with a link to `data`. One node
failure deleted `data/table`, an input or a published result, and the job exited with status 0. Release 0.3.0 does the
same.

## Cause

The undo log removes the paths that a lost generation has created, deepest first, and followed links in their ancestors.

## Fix

An entry's path was canonical, so an entry of any kind is skipped if an ancestor is a link when its turn comes. A
directory that the job has replaced with a link is restored before its entries.

## Cost

A few `lstat` calls per ancestor and entry at a restore; not measured. If another process moves a temporary directory and leaves
a link, the job's changes in it are not undone.

## Test

Case `rollback-deletes-files-through-temporary-link`.
