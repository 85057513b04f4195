# Rebuilt restart files stayed in the pool

## Found by

Tester of the data plane.

## Symptom

Each spare was killed for its memory in its second epoch.

## Cause

The buffers of the superseded rebuilt shard stayed idle while the ranks wrote new files.

## Fix

A worker frees its idle buffers when it publishes an epoch, and before it requests restart files.

## Cost

Not measured.

## Test

The case `rebuilt-restart-files-stay-in-idle-pool`.
