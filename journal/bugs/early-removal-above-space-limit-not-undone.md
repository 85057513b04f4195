# An early removal above the space limit is not undone

## Found by

The list of known issues; reproduced by a developer.

## Symptom

A wrapper removes a temporary file of 8 MiB on a file system of 32 MiB, and a node dies. The repeated wrapper takes its cold start, with status 0.

## Cause

`record_change` (temporary.rs) keeps no original above an eighth of the free space.

## Fix

Open; nothing was built. A kept file keeps its space, which a script that removes an earlier job's files needs. A stop at the restore would end the jobs of all those scripts, which are right today.

## Test

Case `early-removal-above-space-limit-not-undone`, which is expected to fail.
