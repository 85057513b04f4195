# Nfs directory rename with open log ends job

## Found by

Tester of files.

## Symptom

On NFS, with no fault: rank 1 holds `current/log` open for writing, rank 0 on another host renames `current` to `year1`,
and a checkpoint falls.

Expected: status 0 and 20 bytes in `year1/log`, as under mpiexec. Got: status 1, "rank 1 holds "current/log" open for
writing while another node renames it".

Frequency on 4d09dfa5: 2 of 2; control 0 of 2.

## Cause

`Client::check_renamed_files` in crates/node/staging/src/client.rs refuses a writable descriptor whose kernel path has
no working copy, although `find_held_copy` (nfs_holders.rs) knows the new name.

## Fix

Writable descriptors follow the `renamed` marker too, and `check_renamed_files` is gone. See [the
design](../open-descriptors-design.md).

## Cost

Counted, not measured; see the design.

## Test

Case `nfs-directory-rename-with-open-log-ends-job`.
