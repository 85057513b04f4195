# A power loss leaves an incomplete version

## Found by

The list of known issues; reproduced by a developer.

## Symptom

After a power loss during a publication, a log lacks blocks that precede a marker, until the next command repairs it.

## Cause

The syncs of an epoch's earlier versions get a quarter of its duration.

## Fix

Open. Syncing every version was built and run, and passed the case. 3,000 appends between markers took 8.2 s instead of 7.2 s, once each on a loaded local
disk. It was undone, since a publication then has no bound relative to its epoch: with up to 65,536 versions, a sync of 10 ms would delay the next checkpoint by
11 minutes. The next command repairs the file.

## Cost

None.

## Test

The case `power-loss-leaves-incomplete-version`, which is expected to fail.
