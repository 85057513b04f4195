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

A call with the file's path gives its working copy the published permissions and group, unless the program has changed
them since the last seal (`refresh_file_mode`). `fstat` alone does not.

## Cost

None without such a change.

## Test

Cases `working-copy-misses-user-chmod` and `random-calls-of-program-and-user`, which found it too.
