# On a network file system, a large rewrite detaches another writer

## Found by

The list of known issues; reproduced by a developer.

## Symptom

The program rewrites a file of over 1 MiB. A later write through another process's descriptor is lost.

## Cause

Such a file system reveals no writer, so a large file is renamed into place.

## Fix

Open. Without the limit of 1 MiB, the case passes; that was built and run. A job that rewrites 8 files of 32 MiB then wrote 512 MiB
instead of 256 MiB, and took 3.8 s instead of 3.1 s, once each on a loaded local disk. It was undone: one node would then write the restarts of all
ranks in each epoch, since a network file system never rules out a writer.

## Cost

None.

## Test

The case `network-rewrite-of-large-file-detaches-writer`, which is expected to fail.
