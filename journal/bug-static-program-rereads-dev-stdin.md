# A static program reads `/dev/stdin` from its first byte again

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

With regions, a second open gives the first record again, with status 0.

## Cause

Stdin is a file, and only the preloaded library turns that open into a duplicate.

## Fix

Open; nothing was built. A pipe would refuse the static programs that read `/dev/stdin` once, since nothing shows whether they
have a buffer of descriptor 0.

## Test

Case `static-program-rereads-dev-stdin`, which is expected to fail.
