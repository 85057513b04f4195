# Restored descriptor writes to replaced file

## Found by

Tester of fixes.

## Symptom

The user moves a log that a rank holds open, and creates another file with its name. After a kill, the restored
descriptor overwrites the user's file, with status 0.

## Cause

`copy_moved_files` acted only if the name had no file, and took any other file for the held one.

## Fix

Before a restore of images, each held name is compared with the origin of its working copy in the earlier generation. A
replaced file gets the nameless copy, as a moved one does. The job ends if the program has written to it since the
epoch, or if a replacement cannot be told from an edit in place; it would without the failure too. See [the
design](../open-descriptors-design.md).

## Cost

Counted: about four lookups per held name and recovery.

## Test

Case `restored-descriptor-writes-to-replaced-file`.
