# Under `ulimit -d`, a large private mapping reads zeros once it is discarded

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

After a restore, 20 MiB of modified pages of a removed file read zeros after `MADV_DONTNEED`, with status 0.

## Cause

The image holds the file under the modified pages [only as far as memory allows](large-private-mapping-discards-to-zeros.md).
With `ulimit -d` or `-v` that is 16 MiB, since a failed allocation in a cut or a restore ends the rank.

## Fix

Open. Refusing the cut would leave every program with such a mapping unprotected, although almost none discards its changes.

## Test

Case `data-limit-discards-private-mapping-to-zeros`, which is expected to fail.
