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

Open. The finder proposes: Follow the `renamed` marker for writable descriptors, as for read-only ones. The rename of
the file itself needs the same change; see nfs-rename-loses-writes-of-other-host.

## Test

Case `nfs-directory-rename-with-open-log-ends-job`, which is expected to fail.
