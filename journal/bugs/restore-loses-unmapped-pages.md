# A restore lost the pages that a mapping did not show

## Found by

A tester, as a lead, and the developer of an earlier fix; reproduced by a developer.

## Symptom

After a restore, `mremap` failed with `EFAULT` on a shared anonymous mapping that `mprotect` had split. One that had shrunk, or
had a gap, gave SIGBUS once it grew. A modified page of a private mapping of a removed file read zeros after `MADV_DONTNEED`, with
status 0.

## Cause

An image held only what the mappings showed, and a restore created one shared object per line of `maps`.

## Fix

A cut saves the inode and offset of each shared anonymous mapping, and the unmapped pages behind it, which it reads through a
duplicate. A restore maps the parts from one object (`memory/shared_zeros.rs`).

For a file copy, the cut moves the mapping away with `MREMAP_DONTUNMAP`, reads the file through the emptied addresses, and moves
it back. Discarding and rewriting each page was rejected, since a device can have pinned it.

Left: each kind is limited to 16 MiB per process, and the second needs Linux 5.13. Above that, the behaviour is the old one.

## Cost

Counted: five system calls per cut for each shared anonymous mapping, and one read per modified page of a file copy. A restore
briefly maps a split object twice. The format of images changes.

## Test

Case `restore-loses-unmapped-pages`.
