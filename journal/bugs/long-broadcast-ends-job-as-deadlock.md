# Long broadcast ends job as deadlock

## Found by

Tester of MPI.

## Symptom

MPI's connections are limited to 512 KiB/s, so one `MPI_Bcast` takes 80 failure timeouts (40 s), and moves data
throughout.

Expected: status 0 without a rollback, as at 2 MiB/s with the same duration. Got: two rollbacks, and then status 1: "all
other ranks have waited in MPI for 30.1s without progress, 3 times in a row; either the program has a deadlock ...".

Frequency on 4d09dfa5: 2 of 2; control 0 of 1.

## Cause

`supervisor/src/hang/traffic.rs` `detect_transfer` ignores traffic below `MIN_BYTES_PER_SECOND`, and `hang/mod.rs`
`finish_hang_round` ends the job at the third timeout.

## Fix

While a rank without `MPI_THREAD_MULTIPLE` is in the library's collective, no cut can be negotiated, so any TCP byte is
progress. On transports without a meter, the third wait lasts until `--unrecoverable-timeout`.
See [the design](../hang-timers-design.md).

## Cost

A deadlock keeps its nodes for `--unrecoverable-timeout`, 30 minutes by default.

## Test

Case `long-broadcast-ends-job-as-deadlock`.
