# A read by name misses a mapped write to an append path

## Found by

Journal; reproduced by a developer.

## Symptom

The second read of the name returns the byte of the first.

## Cause

`complete_working_copy` takes an attached segment for unchanged by its modification time, which a write to a dirty mapped page does not update.

## Fix

Open. Folding compares a checksum. Doing so at each call would read the whole segment for every `stat`; it needs to know whether any node has mapped it.

## Test

Case `mapped-append-is-missed-by-name`.
