# Restore refuses unchanged directory on fuse

## Found by

Tester of fixes.

## Symptom

A rank's working directory is a subdirectory on a libfuse file system. The rank dies, and the kernel evicts the unused
inode before the restore on the same host (memory pressure; the case uses a remount of its own mount).

Expected: Status 0, as on both earlier builds. Got status 2, "cannot return to the working directory ...: another
directory has replaced it since the checkpoint".

Frequency: every run; control passes. 4d09dfa5 and 1c3bbe16 pass..

## Cause

kernel-state/src/directory_identity.rs takes a file handle for persistent under Scope::Host. FUSE encodes the node id,
which libfuse's high-level API assigns anew after each FORGET. Open directories use the same code.

## Fix

A directory on FUSE gets no identity, so a restore opens it by its path. There it still enters a directory that has
replaced it.

## Cost

One `statfs` per held directory and cut.

## Test

Case `restore-refuses-unchanged-directory-on-fuse`.
