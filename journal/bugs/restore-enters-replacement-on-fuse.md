# A restore enters the replacement of its working directory on FUSE

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

On FUSE, you rename the working directory and create another under its name, and a rank crashes before the next epoch. The
restored rank reads the other directory's input.

## Cause

A directory on FUSE has no persistent handle; see working-directory-misses-rename-on-fuse.md.

## Fix

Open; no fix is possible on such a server. An evicted directory and a replaced one both have a new handle, so a stop would end
jobs whose directory nobody has touched.

## Cost

None.

## Test

Case `restore-enters-replacement-on-fuse`, which is expected to fail.
