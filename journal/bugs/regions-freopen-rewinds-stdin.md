# With regions, `freopen` of `stdin` started at the first byte

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

After `freopen(NULL, "rb", stdin)` or `freopen("/dev/stdin", "r", stdin)`, a program read its first record again, with status 0.

## Cause

Stdin is a file, and the open had replaced the only descriptor with its position before the staging library could duplicate that.

## Fix

`keep_position` duplicates the descriptor before the call, and puts it back afterwards. Cost: a few system calls per such
`freopen`.

## Test

Case `regions-freopen-rewinds-stdin`.
