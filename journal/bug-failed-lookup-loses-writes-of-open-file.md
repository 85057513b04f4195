# Failed lookup loses writes of open file

## Found by

Tester of files.

## Symptom

The program holds `log` open for writing. One lookup of its working copy, here by the user's `du`, gets ESTALE from the
file system (a FUSE mount). The kernel then drops the cached name, and shows the descriptor as `log (deleted)`, although
the file exists.

Expected: status 0 and 60 lines, as mpiexec gives with the same fault. Got: status 0 and 30 lines; every later cut is
aborted, and the writes since the fault are never published.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`parse_path` in crates/rank/output-client/src/open_files.rs rejects a path that ends in ` (deleted)`.
`Client::collect_usages`, `record_write` and `record_close` therefore ignore the descriptor, and once a seal has cleared
`accesses`, no later one reads the file (inferred).

## Fix

Open. The finder proposes: Treat a deleted path whose inode is still that of the working copy as that name, or roll
back. nfs-rename-loses-writes-of-other-host reaches the same state without a fault.

## Test

Case `failed-lookup-loses-writes-of-open-file`, which is expected to fail.
