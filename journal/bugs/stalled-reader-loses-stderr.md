# A stalled reader lost stderr

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

With `--step-timeout`, a reader that began late got 16,464 of 40,000 lines.

## Cause

An agent dropped what exceeded its queue of 16 MiB, if the ranks did not wait for the reader.

## Fix

`stderr_spool.rs` holds the excess in an unlinked file in `$TMPDIR`, which its own thread writes. The file takes at most 1 GiB and an eighth of the free space, and nothing
on a tmpfs, whose pages the ranks may need.

Cost: that space, and the job's end waits until a slow reader has taken the file.

## Test

The case `stalled-reader-loses-stderr`.
