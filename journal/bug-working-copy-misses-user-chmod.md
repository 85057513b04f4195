# Working copy misses user chmod

## Found by

Tester of the clients.

## Symptom

The user runs `chmod` on a published file that still has a working copy: the program holds it open, or rewrites or
appends to it every few epochs. The program later renames it (the case), copies it, or opens it for writing. No fault.

Expected: mode 600 after the rename. Got: status 0 and mode 644, so others can read it again. Also seen: the program's
`stat` and `access` show the old mode, so `chmod +x` or `chmod -x` has no effect, and a closed file that the user has
protected with `chmod 444` is overwritten, where mpiexec gives EACCES.

Frequency: 3 of 3; control 0 of 1.

## Cause

`find_edit` (staging/src/origins.rs) compares only the revision, which `chmod` does not change, so no path call
refreshes the copy's mode. Only directories have `refresh_directory_mode`. The publisher merges modes only under the
same name.

## Fix

Open. The finder proposes: At a path call on a file's working copy, take over the published mode and group if they
differ from the origin's and the copy's are unchanged.

## Test

Case `working-copy-misses-user-chmod`, which is expected to fail.
