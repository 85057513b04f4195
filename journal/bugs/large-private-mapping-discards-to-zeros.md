# A large private mapping of a removed file reads zeros once it is discarded

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

After a restore, 20 MiB of modified pages read zeros after `MADV_DONTNEED`, with status 0.

## Cause

An image holds the file under at most 16 MiB of modified pages.

## Fix

The limit is now a sixteenth of the rank's share of the node's available memory, and at least 16 MiB (`compute_max_hidden_bytes`).
Without any limit, the copies that a cut makes could get a rank killed that works today.

Cost: the image holds the file's non-zero pages under all modified ones, unpacked, and each cut reads them.

Left: [more pages than that, or a limit on the address space](data-limit-discards-private-mapping-to-zeros.md).

## Test

Case `large-private-mapping-discards-to-zeros`.
