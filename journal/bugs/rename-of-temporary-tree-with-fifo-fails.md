# Rename of temporary tree with fifo fails

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program calls `rename` to move a temporary directory with a FIFO into the launch directory. It gets `EXDEV`.

## Cause

A rollback cannot bring back an imported special file.

## Fix

Open, and not attempted.

## Cost

None.

## Test

Case `rename-of-temporary-tree-with-fifo-fails`, which is expected to fail.
