# Rarely used file calls differ from a plain run

## Found by

Testers of files, and a review of the preloaded library.

## Symptom

`unlinkat` and `linkat` with invalid flags removed or linked the file. `nftw` visited a linked directory twice. A lock
through `syscall` excluded no other process. `fgetxattr`, `flistxattr` and `FS_IOC_GETFLAGS` on a staged directory
described its listing in RAM. `stat`, `mkdir` and `rename` gave `EMFILE` at the descriptor limit. The child of a `fork`
inherited the count of its parent's file calls, which forbids its image.

## Cause

The flags were not checked. The walk remembered only ancestors. `syscall` passed locks to the kernel. Those calls were
not replaced. Each request to the agent needs a socket. The count is a global variable.

## Fix

The flags are checked. The walk remembers all directories, as glibc's does. `syscall` passes locks to the replacements
of `flock` and `fcntl`, except in respare's own half. The three calls use the real directory. Without a free descriptor,
a thread with a copy of the descriptor table makes the request, as a child already did for the lease. A fork handler
resets the count.

A first version of the walk skipped a directory whose twin in a separate output directory has the same numbers, which
`reads-escape-staging` showed. It now skips one only if a link is involved.

## Cost

Counted: one `fstat` per `fgetxattr`, `flistxattr` and such `ioctl`, and one thread per call at the descriptor limit.

## Test

Case `rare-file-calls-differ`.
