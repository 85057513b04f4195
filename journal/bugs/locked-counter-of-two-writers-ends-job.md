# Locked counter of two writers ends job

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program and then another process change one file under a lock, within one epoch. The job ends with status 1.

## Cause

The release of a lock publishes nothing, so the other process changes the old content.

## Fix

Open. An attempt rolled the job back if it had waited for a lock, and had opened the file for reading before rewriting it. This
case passed, but nothing says which files a lock guards, or that an open has read one, so the repeated rewrite discarded a user's
edit (unrelated-lock-overwrites-user-file.md). It was undone.

## Cost

None.

## Test

Case `locked-counter-of-two-writers-ends-job`, which is expected to fail.
