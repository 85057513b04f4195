# A restore detached a rank from an unlinked file of its wrapper

## Found by

A tester.

## Symptom and cause

A driver that passed Python's `TemporaryFile` as stdout found it empty, with status 0. Each file without a name got a new inode.

## Fix

The image records at which descriptor the process has inherited such a file, and a restore fills the one that the repeated wrapper has
passed there. Left: a file that the rank has closed before the cut.

## Cost

One listing of the rank's descriptors at its start; not measured.

## Test

Case `wrapper-unlinked-file-detached-by-restore`.
