# A rollback deleted a file that was renamed into the launch directory

## Found by

Tester of files.

## Symptom

A file from an unprotected directory had neither name after a recovery.

## Cause

The file became a working copy, and was deleted with its generation.

## Fix

`imports.rs` keeps a copy until the rename is published, and moves it back when a generation resumes an earlier epoch. A
file that the lost generation itself created must not return, or a repeated append would double it. The agent therefore
now sees the changes of names in unprotected directories. It knows only its own node's creations; a file from another
node returns.

## Cost

One copy for such a rename, and one request to the agent for each changing call in an unprotected directory; not
measured.

## Test

Case `rollback-deletes-file-renamed-into-staging`.
