# An unnoticed corrupt shard counts against the parity (open)

## Found by

Journal.

## Symptom

By reading: M failures within `--scrub-interval` of a flipped bit stop the job with status 3. No wrong bit is restored.

## Cause

The damaged segment is one more erasure.

## Fix

None is possible with M parity shards: with M lost shards and one damaged one, that segment has K - 1 intact symbols for
K unknowns. More frequent scrubs only shorten the window, since a bit can flip directly before the failures.

## Cost

None.

## Test

None for this combination.
