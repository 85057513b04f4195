# A rollback undoes another process's append to a rewritten file

## Found by

The list of known issues; reproduced by a developer.

## Symptom

That process's line is missing after a node failure. The displaced version has it.

## Cause

Linux does not record who has written a byte, and a rewrite has no log.

## Fix

None is possible in general: the repeated step truncates the file again, after the other process's write.

## Test

Case `rollback-undoes-foreign-append-to-rewritten-file`, which is expected to fail.
