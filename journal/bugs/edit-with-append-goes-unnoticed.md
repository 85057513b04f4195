# An edit of an input without a copy was taken for an append

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

A repeated wrapper read the edited value, with status 0, if the file had also grown. Its fingerprint covered only 64 KiB at
each end. A mere `touch` ended the job.

## Fix

After the first cut, a thread computes a checksum of each such file, and the seals store them
(`initialization/input_checksums.rs`). A restore accepts a changed file exactly if it still starts with those bytes.

Left: the fingerprint still decides beyond 4 GiB per node, and for a file that changes, or whose node fails, before its
checksum is stored. Without a limit, every job would read all of a forcing archive of which it needs one header.

## Cost

Up to 4 GiB of background reads per node, for which the first cut waits at most 0.5 s. A restore reads a changed file once more.
Not measured.

## Test

Case `edit-with-append-goes-unnoticed`.
