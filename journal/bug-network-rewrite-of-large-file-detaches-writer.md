# On a network file system, a large rewrite detaches another writer

## Found by

The list of known issues; reproduced by its fixer.

## Symptom

The program rewrites a file of over 1 MiB. A later write through another process's descriptor is lost.

## Cause

Such a file system reveals no writer, so a large file is renamed into place.

## Fix

Open.

## Cost

None.

## Test

The case `network-rewrite-of-large-file-detaches-writer`, which is expected to fail.
