# A rollback repeated appends that the log had missed

## Found by

A tester.

## Symptom

A rank appended to a temporary file with `write`, and also with `backtrace_symbols_fd`, `psiginfo` or a handle of libc. After a
node failure, the lines of the second kind were there twice, with status 0. 0ff85c6 restored the whole file.

## Cause

Only the exported symbols and the streams recorded appends (rollback-undoes-concurrent-cache-append.md), so the undo took
other bytes for those of another process.

## Fix

The entries of glibc's `write`, `writev`, `pwrite64`, `pwritev` and `__write_nocancel` are redirected and record their bytes, as `syscall`
now does. The log is invalidated by `herror`, by clearing `O_APPEND`, and by the start of a static executable that inherits the descriptor.

Left: the dynamic loader's own diagnostics are not recorded.

## Cost

One `fcntl` per write inside glibc, and two changes of the cancellation type per write, which glibc made only in a process with
threads. Not measured.

## Test

Case `unlogged-own-appends-repeated`.
