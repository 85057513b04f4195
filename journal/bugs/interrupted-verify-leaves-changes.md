# An interrupted `respare verify` leaves its run alive and files changed

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

`verify` died at once. Its `respare run` got SIGTERM and only passed that to the ranks, and nothing restored the user's
temporary and unprotected files. 0ff85c6 never restored them.

## Fix

The cleanup process of `verify` kills the run's processes and then restores the files, also after SIGKILL. After another
signal, `verify` waits for it before it dies of that signal. If the cleanup process is killed too, the originals stay in
`$TMPDIR/respare-originals-ID`.

## Cost

One scan of `/proc` per `verify`.

## Test

Case `interrupted-verify-leaves-changes`.
