# A power loss leaves an incomplete version

## Found by

The list of known issues; reproduced by its fixer.

## Symptom

After a power loss during a publication, a log lacks blocks that precede a marker, until the next command repairs it.

## Cause

The syncs of an epoch's earlier versions get a quarter of its duration.

## Fix

Open.

## Cost

None.

## Test

The case `power-loss-leaves-incomplete-version`, which is expected to fail.
