# A rollback skipped a moved temporary directory

## Found by

The list of known issues.

## Symptom

Another process moves a temporary directory and leaves a link. A rollback keeps the file that a lost step has created there, and the append is repeated.

## Cause

An entry below a symbolic link [is skipped](rollback-deletes-files-through-temporary-link.md), since it can name another file.

## Fix

An entry records the inode number and birth time of its directory, and is applied through a link that leads to that directory. Cost: one `stat` per entry. Left: file systems without birth times.

## Test

The case `rollback-skips-moved-temporary-directory`.
