# Nfs rename loses writes of other host

## Found by

Tester of files.

## Symptom

On NFS, with no fault: rank 1 holds `log` open for writing, rank 0 on another host renames it to `log.1`, a checkpoint
falls, and rank 1 writes again and closes.

Expected: status 0 and 20 bytes in `log.1`, or the documented status 1 (O28). Got: status 0, no warning, and 10 bytes:
the writes after that checkpoint are never published.

Frequency on 4d09dfa5: 5 of 5 (4 on NFS 4.1, 1 on NFS 3); control 0 of 3.

## Cause

Inferred from the code. In crates/node/staging, `Timeline::complete_usage` looks up the old name, after which the
writer's host shows the descriptor as `log (deleted)`. `parse_path` rejects such a path, so
`Client::check_renamed_files` passes, and `collect_usages`, `record_write` and `record_close` ignore the descriptor from
then on. `add_held_files` (nfs_holders.rs) follows only readers and mappings, so `log.1` counts as closed, and no seal
reads it again. Once its working copy was evicted, cuts also failed with ESTALE.

## Fix

A seal finds the name of each descriptor by its inode, so the log counts as open under its new name. See [the
design](../open-descriptors-design.md).

## Cost

Counted, not measured; see the design.

## Test

Case `nfs-rename-loses-writes-of-other-host`, which no longer accepts a stop, and
`open_files_are_listed_again_after_a_rename`.
