# A large private mapping of a removed file reads zeros once it is discarded

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

After a restore, 20 MiB of modified pages read zeros after `MADV_DONTNEED`, with status 0.

## Cause

An image holds the file under at most 16 MiB of modified pages.

## Fix

Open. Without that limit, the image of every program that modifies such a mapping would double, although almost none discards its
changes.

## Test

Case `large-private-mapping-discards-to-zeros`, which is expected to fail.
