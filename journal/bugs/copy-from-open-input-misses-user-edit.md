# Copy from open input misses user edit

## Found by

Tester of the clients.

## Symptom

The program holds an input open with O_RDWR, as Fortran does by default, and has not changed it. The user appends to it,
as to a growing forcing or steering file. The program then asks for the length with `fstat` or `lseek(SEEK_END)`, or
copies from the descriptor with `copy_file_range` (as coreutils 9 `cat` does), before the next epoch. No fault.

Expected: the new length and content. Got: status 0, no warning, the old length, and a published copy with the old
content.

Frequency: 3 of 3; control 0 of 1.

## Cause

preload/staging/src/reads.rs calls `prepare_read` only for `read`, `pread`, `readv`, `preadv` and streams. By the code,
`sendfile`, `splice`, `preadv2` and `__pread_chk` miss the edit too. The later seal refreshes the copy and no longer
stops the job, since it assumes that "an earlier `read` would have refreshed it".

## Fix

`fstat`, `lseek` from the end, `copy_file_range`, `sendfile`, `splice`, `preadv2` and `__pread_chk` look for an edit as
`read` does. `fseek` from the end and `ioctl` do not.

## Cost

Counted: for a descriptor of a working copy, such a call costs what a read does: one `stat` at most every 50
microseconds, and one request per second.

## Test

Case `copy-from-open-input-misses-user-edit`.
