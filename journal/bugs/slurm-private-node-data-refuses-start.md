# Slurm's `PrivateData` refuses the start

## Found by

A reader of the code, as a lead.

## Symptom

With `PrivateData=nodes`, every agent exited at its start.

## Cause

`sinfo` does not tell a user the node's `NodeAddr` there.

## Fix

The agent then uses the node's name, which is the default of `NodeAddr`.

## Cost

None.

## Test

Case `slurm-private-node-data-refuses-start`.
