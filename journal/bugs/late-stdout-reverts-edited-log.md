# Completing a killed job's stdout reverted an edit of its log

## Found by

A tester. No release has this bug.

## Symptom

Two successive jobs were killed, the second during a publication. The user replaced a word in the log with `sed -i`. The next job
brought back the text from before that edit.

## Cause

The second job had replaced the log with a copy, and kept a link to it in its staging directory. The completion renamed that link over
the user's file. The check of late-stdout-fails-on-removed-logs.md reads a log only from the offset of the stored text.

## Fix

The completion installs an existing copy only if the job has not written to it, and the log starts with the same text. Otherwise it
writes the stored text to the log as it is.

## Cost

At most one more read of each log and its copy, only if its worker has not completed it; not measured.

## Test

The case `late-stdout-reverts-edited-log`.
