# Failed msync loses mapped write

## Found by

Tester of the core, in a sweep that fails each file system call of a rank.

## Symptom

The program writes an output through a shared mapping, and calls `msync`, as `numpy.memmap.flush` does. The write-back fails once with
`EDQUOT` or `EIO`, and `msync` returns that error.

docs/output.md promises that the job rolls back after a failed file call other than a read, "even if the program ignores the error".

Expected: a rollback, status 0 and the new content. Got: no rollback. If the program ignores the error, the status is 0 and the file has
its old content. If it checks the error, the job ends with the program's status.

Frequency: every run of both variants; control 0. 4d09dfa5 has it.

The sweep also lost a write, with status 0, if the program closes the descriptor first and the write-back of `munmap` fails (2 of 2 on FUSE;
not in the case, and not tried on NFS).

## Cause

crates/preload/staging does not interpose `msync`, so `check_write_result` never sees its error. The kernel reports a write-back error
once, so the later `close` and the agent's sync succeed.

For a mapping without a descriptor, the agent's `nfs::flush_writes` only closes a new descriptor unless the file system is NFS.

## Fix

`msync` is interposed. After an outage error it finds the files of its range in `/proc/self/map_files`, and reports them like a failed close.

For a write-back at `munmap`, the sealer closes a duplicate of each file that it reads, and checks that. It costs two calls per changed
file and epoch, and a request on FUSE; not timed. An `msync` before each `munmap` was rejected by argument: it would sync scratch mappings.

On FUSE the kernel gives that error to the next close of any descriptor, so by reading, a reader that closes the file before the seal takes it.

## Test

The case `failed-msync-loses-mapped-write`.
