# Images over RDMA

The lower half's memory hooks patch the lower libc, so they miss the program's `munmap`. The test program
maps two buffers of 512 KiB again at the same addresses in every step, and checks every word. It runs
on soft-RoCE in the virtual machine (Linux 6.1, software emulation, a loaded host; no time is reportable).

| Run, once each | Open MPI 5, UCX rc | MPICH 5, UCX rc | MPICH 5, libfabric verbs |
|---|---|---|---|
| `mpiexec`, mapping by direct system calls | corrupt in step 1 | corrupt in step 1 | corrupt in step 1 |
| Images, with the required variables renamed in the binary | corrupt in step 1 | corrupt in step 1 | corrupt in step 1 |
| Images, while the environment asks for the caches | right | right, but see the hang below | right |

The corruption is silent: MPI reports no error. In the UCX test 86 messages took 20,717 packets of at
most 4 KiB, with a kill and a pause. The paused rank's queue pairs were gone before the next generation
computed, because it shares the host. Linux 6.1 has soft-RoCE only in the initial network namespace, so
an old rank on another host is untested.

These did not run on soft-RoCE, even under `mpiexec`: UCX 1.13 (its UD wire-up times out) and `openib`
(no usable connection manager). libfabric needs a small `FI_UNIVERSE_SIZE` to create its completion queue.

## Turning the caches on again
0.2 turned every cache off, so each large message registered its buffer. Now the upper half redirects the
entries of `mmap`, `munmap`, `mremap`, `madvise`, `brk`, `shmat` and `shmdt` in its libc, and watches `syscall`.

| When the lower half is told | Verdict |
|---|---|
| In the call | It can come from inside `free`, a signal handler, a forked child or an exiting thread. Each such thread would need a thread of the lower half for its thread-local storage. |
| Before the next call into the lower half | Chosen. MPI learns of a new buffer only in such a call. It adds four loads to a call. |
| The same, with one interval for all ranges | Two temporary arrays would invalidate every halo buffer between them. The log has 256 slots instead, and invalidates everything when they are full. |

| How it is told | Verdict |
|---|---|
| `ucm_vm_munmap` | UCX only; libfabric exports no such function. |
| `munmap` of an unaligned address, which fails | Misses the first byte, or invalidates the neighbouring buffer. |
| `mremap` to length 0, which fails | Chosen. The hooks of both libraries invalidate exactly the old range before the system call. |

Reading the hooks showed a second gap. The lower half's `sbrk` freed pages with a direct system call, so
MPI's own temporary buffers would have become stale too (`library_buffer` below).

The test program replaces its pages in 12 ways: `munmap`, `mmap` with `MAP_FIXED`, `madvise`, the source and
the target of `mremap`, another thread, `free` by `munmap` and by `brk`, `syscall`, more ranges than slots,
MPI's own buffer, and `shmdt`. A build with a switch that removed the forwarding gave the first column.

| Run, once each | Ways that corrupt a message without forwarding | With it |
|---|---|---|
| Open MPI 5, UCX 1.22 | 12 of 12 | 0 |
| MPICH 5, libfabric 2.6 with `memhooks` | 12 of 12 | 0 |
| Open MPI 5, libfabric 2.6 (`shmdt` not run in this and the following rows) | 11 of 11 | 0 |
| Open MPI 4, UCX 1.14 and UCX 1.15 | 11 of 11 | 0 |
| Open MPI 4, UCX 1.13 | 7 of the first 7; then the crash below | 0, after its repair |
| MPICH 5, libfabric with `userfaultfd` | not run | 0, and 0 for an inline system call |

The committed tests also unmap with an inline system call, and expect the corruption: that shows that the cache is on.
The gain in speed is not measured, since soft-RoCE under emulation says nothing about an adapter.

With UCX 1.13 the program then crashed in its own heap, also without RDMA. That version replaces `sbrk` in each
libc by a function with an inline `brk`, so both halves moved the one heap of the process. The seccomp filter now
denies `brk` to the lower half, whose `malloc` falls back to `mmap`, as it does with later versions. The upper half's
`sbrk` is redirected too. If a library that is loaded later replaces it again, every call into MPI invalidates
everything, which is slow but exact.

I first took the timeouts of UCX 1.13 to 1.15 for a limit of soft-RoCE. They are UCX's check of a datagram's
destination, and `UCX_UD_VERBS_ETH_DGID_CHECK=n` avoids them.

## Why the caches are off by default
With the caches on, an inline `munmap` corrupts messages. It does so under `mpiexec` too, but 0.2 was immune.
These ways to see that call were weighed by argument, and none was built.

| Option | Finding |
|---|---|
| A second seccomp filter from `MPI_Init` on, which exempts libc, the loader and the lower half | Children inherit it, and a rule sees only the instruction pointer and the arguments. Without randomization a child's loader, libc or static executable lies where the parent has other libraries. The loader calls `munmap` and `mmap` with `MAP_FIXED` before any handler exists, and would be killed. |
| A filter for the addresses of a position-independent executable | Safe for children, but allocators with inline calls are usually shared libraries. |
| Syscall user dispatch | Not inherited, but it needs Linux 5.11 and exempts only one range. |
| `userfaultfd` events | Exact, and libfabric can use them. Many sites deny them to users, and UCX would need a monitor of ours. |
| Off, with `RESPARE_REGISTRATION_CACHE=on` as the switch | Chosen. The tests run the inline call with both settings. |

## A hang in MPI_Finalize
MPICH over UCX hung at the end of 3 of 5 jobs on soft-RoCE, and of 3 of 4 over TCP; under `mpiexec`, 0 of
3 and 0 of 6 similar runs. MPICH flushes its endpoints and then blocks in PMI's barrier. The wrappers release
ranks along a tree, so a child still polled, answered its parent's flush, and then waited for a parent
that made no more progress. An `MPI_Barrier` would leave the same race. Two barriers of PMI now come
first, one with progress and one without. With `--mpi-launcher` the protocol on `PMI_FD` is unknown, and the race remains.

Over TCP, 0 of 8 jobs then hung. My guess that soft-RoCE had the same cause was wrong: with MPICH 5 over UCX's
rc, 1 of 3 jobs still hung at its end. There one rank has exited, and the other spins with its queue pairs open.
The cause is unknown. Open MPI over the same UCX, and MPICH over libfabric, did not hang.

## The listener filter without pidfd_getfd
The agent could not reach the ranks' sockets on Linux 4.18, and only warned. Now the preloaded library
attaches the filter before `listen`, which also closes the interval before the agent's own attempt, and
leaves a marker. Without `pidfd_getfd`, a listener with no marker fails the job.
