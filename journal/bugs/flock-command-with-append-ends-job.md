# `flock f sh -c 'echo >> f'` ends the job

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

Status 2 if `f` exists, also on 0ff85c6. flock(1) holds the original open read-only, and the check for stale readers
took it for one.

## Fix

That check exempts flock(1), which never reads its file. A command that inherits the descriptor is still checked, so it
ends the job if another process has written the file and it runs at a cut.

Giving every `O_RDONLY | O_CREAT` open a working copy was rejected, since it would move all existing lock files to the
lock proxy.

## Cost

None.

## Test

Case `flock-command-with-append-ends-job`.
