# Unreadable output directory ends job

## Found by

Tester of outside interfaces and permissions.

## Symptom

an ordinary user's program writes a file in a subdirectory of the launch directory that belongs to another user, and
that it may write but not list (mode 1733). No failure.

Expected: status 0, as under mpiexec. Got: status 1 at the first publication, "cannot sync .../incoming: Permission
denied".

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/publisher/src/directory.rs, sync_path, opens the directory for reading, and its fallback of a chmod needs the
owner; durability.rs, sync_path_if_present, does not tolerate EACCES.

## Fix

`sync_path` uses `syncfs` for a directory that it may not open.

## Cost

One sync of the file system per publication into such a directory. Not measured.

## Test

Case `unreadable-output-directory-ends-job`.
