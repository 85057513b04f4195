# A repeated wrapper script lists a new file outside the launch directory

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

A wrapper lists `../inputs` before its program, and writes the list afterwards. After a restore, the list has a file that the user has
added since the start.

## Cause

A restore runs the wrapper again, and the listings of outside directories are not recorded.

## Fix

Open; no fix has been attempted.

## Test

The case `repeated-wrapper-lists-new-outside-file`, which is expected to fail.
