# A directory that another job had created first was missing after a rollback

## Found by

Tester of the file fixes.

## Symptom

A directory that another job had created first was missing after a rollback.

## Cause

The attempted fix of `exclusive-create-not-exclusive-between-jobs`.

## Fix

That fix is undone; see [its entry](exclusive-create-not-exclusive-between-jobs.md).

## Cost

`exclusive-create-not-exclusive-between-jobs` is open.

## Test

Case `other-job-directory-is-not-saved`.
