# Lustre rewrite detaches remote writer

## Found by

Design review, then a tester.

## Symptom

On Lustre, a process of another host holds a small file open with `>>` while the job rewrites it, and appends later.
Modelled: two FUSE mounts of one directory stand for two clients, and a seccomp listener gives them Lustre's `statfs`
type. No real Lustre ran. In Lustre's source, releases 2.12.9 to 2.17.0 have no `setlease` operation, so kernels before
7.0 grant a lease from this host's opens alone, as FUSE does here; 2.18.0 refuses leases (LU-20055), which is safe.
Other file systems were not checked.

Expected: the file is updated in place, and has both lines. Got: status 0, and the other writer's line is in an unlinked
inode.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`is_lease_refused` in publisher/src/other_writers.rs distrusts a granted lease only on NFS, so `replace_file` renames
over the file.

## Fix

A granted lease means "unknown" on every file system that several hosts can share. All callers already handle that answer for NFS.

## Cost

On such file systems, rewrites of up to 1 MiB are in place, and a temporary file is rolled back by name, as on NFS.

## Test

Case `lustre-rewrite-detaches-remote-writer`.
