# An equal update of a locked counter during its publication is lost

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program raises a counter from 5 under `flock`, and another process does so between the next checkpoint and its publication. It
ends at 6, with status 0.

## Cause

The lock has ended before the publication, and the publisher accepts another process's equal file.

## Fix

Open. A saved epoch cannot be rolled back, and a stop would end two jobs that fill one cache, which make the same calls. Holding
the lock until the publication has failed; see early-released-lock-shows-old-result.md.

## Cost

None.

## Test

Case `equal-update-during-publication-is-lost`, which is expected to fail.
