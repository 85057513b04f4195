# Mappings that a site adds

## Name service caches
One `getpwuid` maps nscd's or sssd's cache read-only. The image took it for an input: a changing cache
refused every cut, and a constant one failed the restore on another host. sssd's client also keeps the
cache file and a socket open.

| Option | Verdict |
|---|---|
| Save a copy | The daemon changes it during the copy. glibc also trusts a cache whose `nscd_certainly_running` is set forever. |
| Keep the client from mapping it | glibc has no switch, and lookups precede `MPI_Init`. `SSS_NSS_USE_MEMCACHE=NO` leaves the socket. |
| Restore an invalid cache | Chosen. Both clients already handle a daemon that has restarted. |

From glibc's `__nscd_get_map_ref`: a header of zeros has expired, so the next lookup asks for a new mapping.
A thread that is inside a lookup would divide by `module`, so that is 1, and an odd `gc_cycle` makes it
retry. From sssd's `sss_nss_check_header` and `sss_cli_check_socket`: an unlinked file or an invalid barrier
recycles the cache, and `POLLHUP` reconnects. The test uses the real nscd, and a stand-in for sssd.

## Huge pages
libhugetlbfs creates a file on a hugetlbfs mount, unlinks it, and grows the heap by private mappings at
growing offsets. Staging refused the file's creation. As a scratch file it would have become an ordinary
file, which does not grow when it is mapped, so the next growth of the heap would have ended in `SIGBUS`. It
is now restored as a memfd of huge pages. `/proc/PID/maps` does not show a page size and `smaps` is slow, so
`smaps` is read once for each file system. A private mapping of such a file is saved whole, because the
file can hold data; `MAP_HUGETLB` memory is saved where `mincore` finds it.

## Shared anonymous memory
The page map lists only this process's page table, and so misses pages that a child has written or that
`MADV_DONTNEED` has dropped. `mincore` reads the shared object. It misses swapped pages, so a mapping for which
`smaps` shows swap is still saved whole. A second mapping of the same pages, from `mremap`, was silently
restored as a copy, and is now refused.

## XPMEM
`xpmem_attach` is an `ioctl`, and the driver maps the segment where the kernel would map the application's
memory. Recognizing such mappings by name is not enough, because a restore runs `MPI_Init` while it fills
those addresses. Replacing the library's function would miss callers that use `dlsym`. The lower half's `ioctl`
therefore puts an address of the window into the request, which the driver (hpc/xpmem) maps with
`MAP_FIXED`. Only a stand-in for the driver has run.
