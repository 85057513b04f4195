# A rollback kept a directory that had replaced a temporary one

## Found by

Tester of the parent fix.

## Symptom

The repeated `mv` nested the directory, and the program read the lost generation's files.

## Cause

The moved entries got undo entries only if their parent was writable or had been absent before the job.

## Fix

A parent that is absent now and has any undo entry counts too.

## Cost

None.

## Test

Case `rollback-keeps-directory-moved-to-temporary`.
