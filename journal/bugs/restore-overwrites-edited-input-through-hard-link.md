# A restore overwrote an edited input through a hard link

## Found by

A tester.

## Symptom

A wrapper made a working copy with `cp -al`. A restore undid another process's append to the source.

## Cause

030076b0 restored a linked scratch file in place, without a check for other writers.

## Fix

030076b0 is undone; see temporary-files.md.

## Cost

That bug is open again.

## Test

The case `restore-overwrites-edited-input-through-hard-link`.
