# A restore detached a wrapper script from its temporary log

## Found by

A tester.

## Symptom and cause

After `exec > $TMPDIR/log; model > out`, the script's later lines were missing, with status 0. The image replaced the file's inode unless
the rank itself had inherited a descriptor of it.

## Fix

The restore also writes in place a file that one of the rank's wrapper scripts holds open. Left: a file that only a background process
of the script holds.

## Cost

A restore with scratch files lists the descriptors of those processes; not measured.

## Test

Case `wrapper-scratch-log-detached-by-restore`.
