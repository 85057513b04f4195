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
