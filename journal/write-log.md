# Finding the written blocks

## Problem
Every file that stayed open was read in full at each epoch while ranks waited. Wrapping `write` had been
rejected, because it misses streams, asynchronous I/O, mappings and direct system calls.

## Options
| Option | Finding |
|---|---|
| Skip a file whose `ctime` is unchanged | It helps only idle files, and a store to a mapping on tmpfs changes no time. Used only for unchanged copies of inputs. |
| Trust `O_APPEND` | The kernel enforces it, but NetCDF, HDF5 and Fortran open for reading and writing. |
| Punch holes, and find writes with `SEEK_DATA` | Reads would see zeros, and NFS 3 has no holes. |
| inotify | No offsets, and it merges events, so they cannot be counted. |
| Declare ranges to the agent before a write | A round trip per seek, or a cache that no process knows when to drop. |
| A bitmap in shared memory | An image must hold no shared mapping of the agent. |
| **A log in the rank, checked against the kernel's byte count** | Chosen; `staging/src/write_log.rs`. |

`wchar` in `/proc/PID/io` counts the bytes of every write call of a process. The wrappers count theirs,
on all descriptors. If the difference is the same at two cuts, no call has bypassed the log. So a way
to write that I have not thought of costs a full comparison, not a wrong byte. Streams are logged by
replacing one entry of glibc's `_IO_file_jumps`; if that fails, the same check notices.

The kernel does not count mappings, `ftruncate`, `fallocate`, `splice`, cloning, native AIO or io_uring.
They are wrapped, also in `syscall`. Made by inline assembly on a descriptor from glibc, they are noticed
only if the mapping or ring is alive at a cut, the file has shrunk, or its time has changed with nothing
logged. That is the remaining hole.

The test changes one open file in 21 ways, each beside a logged write that would hide it, and compares
the published file after every epoch. Its first failure was its own: the program answered the test with
a `write` that was still in progress at the cut, so the agent rightly distrusted the log.

## Measurements
One rank under images holds a 256 MiB file open for reading and writing, and a C stream. Each 10 ms step
appends 40 bytes, rewrites a 4-byte header and logs a line. The figures are the growth of the agent's
`/proc/PID/io` over about 10 epochs of 500 ms, one run each. They are counts, so load does not matter.

| Per epoch | Read | Written |
|---|---|---|
| Whole file compared | 269 MB | 168 kB |
| Write log | 242 kB | 166 kB |
| Write log, with Open MPI 4.1 in the process | 290 kB | 168 kB |

The first row is an accident: my first version never trusted a file that was opened before the process
attached as a rank, and `respare_init` does not attach. The rest is the 64 KiB block, three of them here.

## Not done
- A recovery still copies every open file, and an open file is stored twice. Reusing the old working
  copy needs the log of a rank at the moment it is killed. Storing it once needs reads to be redirected.
- Each rank's log is still synced in each epoch in which it grew, now on up to 8 threads. Deferring that
  would let a job that cannot recover lose lines that it has printed.
- A new small file still takes 8 lookups, 7 calls to seal, 7 to publish and 2 to evict. Ten in all needs
  the name space in the agents' memory.

## Mappings that a restore makes
A mapping was logged when it was made, and listed at each cut. A restore makes its mappings before the interval
starts, so one that ended before the next cut appeared in neither. A `pwrite` to the same file then explained
its new time, and the stores were never published: 24 of 64 random fault runs, with exit status 0. Each reading
of the log now lists the shared mappings, and the next interval counts those files as changed. The phase tests
had missed it because they used regions; each now also runs under images, with a workload that maps its files.
With the fix taken out again, all 8 of those tests that were tried failed.

## Inline system calls
The scanner of this section and the next was replaced by a seccomp filter; see system-call-filter.md.

The hole above was a silent path that 0.1 did not have, so the log had to close it or stop being the default.

| Option | Finding |
|---|---|
| Compare `ctime` around each logged write | Its tick hides a change beside a logged write, and `statx` does not expose the change counter. |
| inotify, fanotify | They report no store to a mapping. |
| A seccomp filter on the instruction pointer | It needs `no_new_privs`, and survives `exec`, where the addresses mean other code. |
| Syscall user dispatch | Linux 5.11, per thread, and one allowed range for two C libraries and respare's own code. |
| Distrust any file with the bytes `0F 05` | Large libraries have them inside other instructions, and libgomp has real futex calls. |
| **Decode the functions with those bytes, and trace each call's number** | Chosen; `direct_calls.rs`, `mapped_code.rs`. |

The argument is an induction over the code of the process. All executable mappings are scanned at both
ends of an interval. Code can appear and vanish between them only through `dlclose`, through `mmap` or
`mprotect` with `PROT_EXEC`, which all count as unlogged, or through a direct call, which the scan has
found. Writable code, an untraceable number and a file that is gone all mean distrust.

Listing the ways around the wrappers found more than inline assembly. A ring of io_uring or a context of
kernel AIO was distrusted only in the epoch that created or submitted it, and `dlsym` on a handle of libc
(Python's ctypes) or `RTLD_DEEPBIND` reaches the hidden functions. These now disable the log for good.

My first version made ROMS compare whole files in every epoch: NetCDF loads libcrypto, whose tables of
curve points lie in its code segment and decode to `syscall` and `int 0x80`. An untraceable call is now
taken for data if both the 128 instructions before and after it have 3 that cannot run in a process.

The scan is no proof against code written to evade it: a jump into the middle of an instruction, or into
another function just before its call, or a pointer from `dlsym(RTLD_NEXT)` in a later library.

Refusing direct `open` calls uses the same scan, but only for a known number, since language
runtimes have generic stubs, and only with images, since the Rust API has such calls itself. Of 1,777
libraries and programs on the test machine, five MPIs among them, it would refuse only glibc and the four
sanitizer runtimes, which are exempt. It distrusts LLVM, libitm, liburing and two of Intel MPI's libraries.

## Programs that link `librespare.a`

The refusal of inline opens also hit every program that links the static library, which makes such calls itself. Two
tests of `respare verify` showed it. A file that contains the string `RESPARE_SOCKET` is now exempt from the refusal,
though its write log stays distrusted. A symbol would not survive `strip`. The price is that such a program's own inline
opens go undetected. Building the library without direct calls would remove the exemption, and was not tried.

## ROMS
UPWELLING on 2 ranks, four NetCDF-4 files held open, epochs of 1.5 s, one run each. The figures are the
growth of `/proc/PID/task/TID/io` of the output threads, which compare and seal; publishing adds one read
and one write of the sealed bytes.

| Version | Published so far | Read per epoch | Sealed per epoch |
|---|---|---|---|
| Distrusts libcrypto | 11 MB | 12 MB | 0 |
| Disables the log for any `io_submit` | 62 MB | 34 MB, and more on other threads | 8.8 MB |
| Final | 68 MB | 7.7 MB | 5.9 MB |

The second row was my own regression: the rank's stdout detector submits polls, and no test had the whole
runtime in the process. `mpi-tests/tests/write_log.rs` now has. In the final run the files grew by about
6 MB per epoch, and only the last epoch compared whole files. A reading is also repeated up to 16 times,
since I saw MPI's socket writes in progress; I did not measure that change by itself.

## The identity of an opened output
`cp` requires `stat` and `open` to give one inode, but opening a published file makes a working copy.
Copying at `stat` is exact, and made `ls -l` or `INQUIRE` copy every old output (commit e078ad1). Now the
preload reports the earlier inode number while that descriptor is open; `crates/preload/staging/src/identity`.
