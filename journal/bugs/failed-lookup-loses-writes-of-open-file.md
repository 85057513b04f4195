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

A path that ends in ` (deleted)` belongs to the working copy of that name if the inodes are equal, for the seal, for
write reports and for the image. See [the design](../open-descriptors-design.md).

## Cost

Counted, not measured; see the design.

## Test

Case `failed-lookup-loses-writes-of-open-file`.
