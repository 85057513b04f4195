# An image overwrote another process's write to a held temporary file

## Found by

The list of known issues. The developer found the variants without a lock.

## Symptom

A rank holds an existing temporary file open for reading, or locked. Another process appends to it or replaces it, and a node dies. That write
is gone, with status 0 and no warning.

## Cause

The image holds every open temporary file, and `create_named` replaced a file with other content. A locked file was never kept, since a paused
rank can hold its lock.

## Fix

`scratch/foreign.rs`. If no holder has changed the file, the restore keeps the name. The descriptors get that file if it starts with the saved
bytes, and otherwise a copy without a name. A locked file gets any new inode from its current content.

Cost: one flag per held file in a cut's exchange.

## Test

The case `rollback-undoes-write-to-held-temporary-file`.
