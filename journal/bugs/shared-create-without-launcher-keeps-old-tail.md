# A shared creation without a launcher keeps an old tail

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

Without respare, MPI or a known launcher, an older file keeps its length.

## Cause

A rank cannot tell the bytes of its peers from those of the last run.

## Fix

Open. Truncating would destroy the peers' bytes, and a stop would refuse correct runs.

## Test

Case `shared-create-without-launcher-keeps-old-tail`, which is expected to fail.
