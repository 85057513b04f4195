# Directory listing exhausts inodes

## Found by

Tester of real models.

## Symptom

No fault. Each of 4 workers lists an input directory of 2,000 files once. The file system, like a quota of inodes, has
5,000 free.

Expected: status 0 and one new file, as under mpiexec. Got: `opendir` fails with ENOSPC, and the job ends with status 1
after `--unrecoverable-timeout`.

Frequency on 4d09dfa5: 6 of 6; control 0 of 4.

## Cause

`update_view` in crates/node/staging/src/path_calls.rs creates one empty file per entry and worker in `view-W`, at every
`open` of a directory, also with `O_PATH`, and keeps them for the generation. Measured: 80,000 inodes for 20,000 inputs
and 4 workers, so 2.6 million for 128 workers. The view of a removed directory stays too: `rm -rf` of 50 old restart
directories left 2,550 entries. Each further `open` looks up every entry again: 1.5 s instead of 5 ms, 0.5 s for each
`mv FILE archive/`, and 55 s without an epoch for 800,000 entries, on tmpfs.

## Fix

The listings are in the RAM directory, none is built for `O_PATH`, and unheld ones are removed; see
[staging-footprint-design.md](../staging-footprint-design.md).

## Cost

One tmpfs inode per listed entry and worker, until 30 s after the listing; counted.

## Test

Case `directory-listing-exhausts-inodes`, and `only_expired_views_without_a_holder_are_removed`.
