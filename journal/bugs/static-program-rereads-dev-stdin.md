# A static program reads `/dev/stdin` from its first byte again

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

With regions, a second open gives the first record again, with status 0.

## Cause

Stdin is a file, and only the preloaded library turns that open into a duplicate.

## Fix

Open; an attempt was undone. It gave a static executable a pipe, and the case passed. But a static program that reads `/dev/stdin` once and leaves descriptor 0 open,
which works with the file, then ended with "rank 0 has a position in stdin". Without the preloaded library nothing shows whether it has a buffer of descriptor 0, and accepting
the position would repeat such a buffer's records after a restore.

## Test

Case `static-program-rereads-dev-stdin`, which is expected to fail.
