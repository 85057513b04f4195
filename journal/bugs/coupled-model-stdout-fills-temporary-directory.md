# Coupled model stdout fills temporary directory

## Found by

Design review, then a tester.

## Symptom

No fault. After one `MPI_Comm_split`, the ranks make collectives only within their components. Rank 1 prints 96 MB, and
`$TMPDIR` has 16 MB.

Expected: status 0 and all of stdout, as with collectives of all ranks. Got: status 1, "cannot write to stdout", and no
byte of it. The rank's log is complete.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

The step never advances, so `StdoutMerger::add_update` (publisher/src/merger.rs) holds all text of ranks above 0. Beyond
64 MiB, `Spool::store` writes it to the temporary directory without a limit, and its error ends `print_stdout`.

## Fix

The spool's file is in the job directory, and a block that cannot be written stays in memory. See
[launch-end-design.md](../launch-end-design.md).

## Cost

Held text beyond 64 MiB is on the output disk twice until it is printed, with one `fdatasync` per 4 MiB.

## Test

Case `coupled-model-stdout-fills-temporary-directory`. The unit test `paused_reader_gets_all_bytes_without_a_file`
covers a directory that cannot be written.
