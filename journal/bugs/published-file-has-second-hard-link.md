# Published file has second hard link

## Found by

Tester of public reports.

## Symptom

a loop in the job script, or a post-processing job, compresses each closed restart or history file of over 16 KiB when
its ready marker appears. No fault is needed.

Expected: `gzip`, `bzip2` and `xz` succeed, as under `mpiexec`. Got: each refuses ("has 1 other link -- file ignored",
status 2 or 1), so a script with `set -e` ends, and any other leaves the files uncompressed. The link lasts until a
later epoch, which is minutes in a real job.

Frequency on 4d09dfa5: 4 of 4; control (8 KiB files, which are copied) 0 of 3.

## Cause

`staging/src/sealer.rs` `link_file` publishes the inode of the working copy, and `evict_files` removes the working
copy's name only at a later seal. Files with `idle_time` keep it longer. The manual names the hard link only as a cost,
and the known differences of metadata do not include a file's `st_nlink`.

## Fix

The publisher removes the working copy and the sealed name once their last step is recorded, before the next step. See
[the design](../published-inode-design.md).

## Cost

Counted, not measured; see the design.

## Test

Case `published-file-has-second-hard-link` and `published_files_have_one_link_once_their_marker_appears`.
