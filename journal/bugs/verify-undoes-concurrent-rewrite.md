# `respare verify` undoes another process's append to a file that its run has rewritten

## Found by

The list of known issues; reproduced by a developer.

## Symptom

The file gets its content of before `verify`. The version with the foreign line stays in `$TMPDIR/respare-originals-ID`.

## Cause

A file does not record which process has written a byte.

## Fix

Open; nothing was built. The line may depend on the run's content, so no merged version is known to be right. Both versions are
kept and named.

## Test

Case `verify-undoes-concurrent-rewrite`, which is expected to fail.
