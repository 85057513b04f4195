# Link from temporary file misses write

## Found by

The random test of links.

## Symptom

The program links a file in `$TMPDIR` to a staged name, and then writes one name. The other lacks the write, with status
0.

## Cause

Such a link was a copy without a group.

## Fix

The job stops, as for any other link that the program makes. A source in a cache or an unprotected directory still has
no group, since a package manager links thousands.

## Cost

Counted: five markers per such link.

## Test

Case `random-calls-of-program-and-user`, seed 10.
