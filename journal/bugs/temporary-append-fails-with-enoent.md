# Opening a temporary file for appending failed with ENOENT

## Found by

A tester. No release has this bug.

## Symptom

A rank appended to a temporary file, and in later epochs also truncated it or held it without `O_APPEND`. From about the third epoch on,
`fopen(path, "a")` failed with `ENOENT`, without any fault.

## Cause

After such a change, the epoch's append log stays empty, and the agent kept an earlier epoch's log as the current one. It recorded the
next `open` there, although that log had expired and was removed. Commit af609e36 had removed this code, and its revert brought it back.

## Fix

An `open` is recorded only in the log of the current epoch. An empty log needs no record, since it proves nothing.

## Cost

None.

## Test

The case `temporary-append-fails-with-enoent`.
