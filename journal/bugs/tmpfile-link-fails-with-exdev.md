# A file from `O_TMPFILE` could not be linked

## Found by

Tester of open leads.

## Symptom

`linkat` of `/proc/self/fd/N` gave `EXDEV`.

## Cause

A link from an unstaged source was refused. `AT_SYMLINK_FOLLOW` was ignored, and `AT_EMPTY_PATH` bypassed staging.

## Fix

The agent copies an unstaged regular file of the same mount, both flags are forwarded, and the descriptor moves to the
copy.

## Cost

None.

## Test

Case `tmpfile-link-fails-with-exdev`.
