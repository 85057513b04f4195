# Agents as the MPI process manager

## Problem

After a failure all ranks of an MPI program start again, so the relaunch is most of the recovery
time. `mpiexec` needs `ssh` or a batch system, knows nothing of spares, and dies with its node.

## Decisions

**PMI-1** is served by tasks in the supervisor, on an inherited socket. A barrier is a local
barrier plus one allgather over a 16-ary tree of agents (`crates/exchange`).

**libpmix runs in a child process per generation.** Loading it into the agent would save a process,
but it keeps global state across generations and starts threads, and its crash would cost the
node's shard. That variant was not built. The child's start overlaps the exit of the old ranks.

The first version (`git log --grep "Add the MPI process manager"`) registered eight attributes for
every rank of the job on every node. At 552 bytes per `pmix_info_t` that is 145 MB per node for
32,768 ranks. libpmix derives the same values from the node and rank maps, so they were dropped.

**The site's launcher starts proxies, not ranks.** If the launcher started the ranks, they would not
be children of the agent: exit statuses, process groups, stdout and binding would need a second
implementation. A proxy hands over its environment and descriptors instead.

**New ranks wait until the old ones have exited.** A killed process cannot send, so the first version
did not wait. But old ranks hold memory, fixed ports and device contexts until the kernel has torn
them down. The time to the last process start is then 0.03-0.16 s with MPICH, and overlaps the rebuild.

## Start-up time

Seconds from the start of the process managers to the exit of 16 one-rank nodes that call `MPI_Init`
and one allreduce; median of 3 on a shared 32-core Zen 5 host. Each row adds to the one above.

| | MPICH 4.0 | Open MPI 4.1 | Cause |
|---|---|---|---|
| Defaults | 0.63 | over 1 | |
| hwloc without `pci`, `linuxio` | 0.16 | 0.51 | `pci_read_config` was 52% of all samples. |
| No hwloc plugins | 0.16 | 0.50 | No gain; not used for ranks. |
| `pml=ob1` | | 0.29 | Probing the other PMLs took 0.2 s. |
| Explicit BTL list | | 0.30 | No gain in 4.1. In 5.0 it cut `MPI_Init` from 1.27 s to 0.14 s. |
| `gds=hash` (and no shared-memory BTL) | | 0.24 | |

Fabric providers choose devices by PCI locality, so the ranks' settings apply only on hosts without
such a device.

On a quiet host, the time until 32 one-rank nodes compute, with one default reverted at a time
(seconds, three runs):

| | MPICH 4.0 | Open MPI 4.1 |
|---|---|---|
| Our defaults | 0.27, 0.39, 0.40 | 0.38, 0.36, 0.38 |
| With hwloc's device discovery | 0.70, 0.70, 0.72 | 0.95, 1.06, 1.03 |
| With PML probing | | 0.62, 0.62, 0.59 |
| With the `ds21` store | | 0.23, 0.41, 0.23 |
| Our defaults, 128 one-rank nodes | 0.75, 0.77, 0.72 | 0.62, 0.64, 0.59 |
| Our defaults, 8 nodes of 32 ranks | 2.20, 2.31, 2.30 | 1.10, 1.07, 1.07 |

So `gds=hash` gains no time here, contrary to the first table. It stays because it creates no files.

## Recovery time

`respare-bench overview --checkpoint-interval 600ms` with the examples on a quiet 32-core AMD EPYC host,
before the PMIx server's start was overlapped. Seconds, three runs each; the first run at 16 x 256 MiB
was the first job on that machine. SCR's restart takes 2.49 s and 1.92 s after one loss.

| Program | Ranks x MiB | 1 kill | 2 kills | Initialization of a plain start |
|---|---|---|---|---|
| C, Open MPI | 16 x 256 | 0.99, 0.49, 0.56 | 0.46, 0.39, 0.42 | 1.38, 0.34, 0.35 |
| Fortran, MPICH | 16 x 256 | 0.91, 0.54, 0.51 | 0.54, 0.57, 0.56 | 0.40, 0.34, 0.35 |
| Fortran, Open MPI | 32 x 64 | 0.43, 0.42, 0.41 | 0.32, 0.33, 0.33 | 0.20, 0.19, 0.20 |
| C, MPICH | 32 x 64 | 0.38, 0.37, 0.38 | 0.31, 0.33, 0.32 | 0.20, 0.20, 0.20 |

With the PMIx server started early and without a topology, in a later run (again the first value
is from a cold machine):

| Program | Ranks x MiB | 1 kill | 2 kills | Initialization of a plain start |
|---|---|---|---|---|
| C, Open MPI | 16 x 256 | 0.99, 0.43, 0.43 | 0.40, 0.41, 0.40 | 0.35, 0.34, 0.35 |
| Fortran, Open MPI | 32 x 64 | 0.66, 0.31, 0.31 | 0.27, 0.27, 0.26 | 0.51, 0.19, 0.18 |

The time to the last process start after one kill fell from 0.21 s to 0.15 s and from 0.20 s to
0.11 s. The two changes were not timed apart.

## Oversubscription

8 ranks on 2 CPUs, 300 steps, wall seconds on the shared host:

| | Spinning | Yielding |
|---|---|---|
| Open MPI 4.1 (`mpi_yield_when_idle`) | 16.9 | 1.1 |
| MPICH 4.0 (preloaded `ucp_worker_progress`) | 18.9 | 1.1 |

Debian's `libmpich.so.12` imports neither `sched_yield` nor a sleep function, so no setting can help.

## Surprises

- Open MPI 5 finds "no reachable pairing" between two nodes that share a host's Ethernet address.
  The loopback interface works.
- Open MPI 5 hashes the namespace to 16 bits. The generation after an `@` fills the other 16, so two
  generations cannot get the same job identifier by chance.
- MPICH 5 names its segment after the FNV-1a hash of the key-value space, so an agent can record the
  name before the file exists. MPICH 4 publishes its path in a PMI put.

## Segments of killed ranks

The independent check found two `/dev/shm/ucx_shm_posix_*` files. UCX's `mm_posix.c` explains them: it
creates the file, writes its whole length, and only then unlinks it. MPICH's `mpl_shm_mmap.c` has
`/dev/shm/mpich_shar_tmpXXXXXX` as a literal, and unlinks it once all local ranks have attached. A test
program that skips every removal, and is killed at the first one, showed the whole set. A job of 4 ranks
and two generations left:

| MPI | `/dev/shm` files of MPI | System V segments, about 4 of them the program's own |
|---|---|---|
| MPICH 4.0.2 | 8 of UCX, 4 `mpich_shar_tmp*` | 26-27 |
| Open MPI 4.1.4 | 5-6 `open_mpi.NNNN`, from its probe of `shm_open` | 10-11 |

| Option | Verdict |
|---|---|
| `UCX_POSIX_DIR` in the session directory | Not tried: it covers one of four sources, and would override a site's hugetlbfs setting. |
| Read `/proc/PID/maps` or `fd` before the kill | Not tried: it misses a rank that someone else kills, and one that dies with its agent. |
| Remove matching names that no process holds | Not tried: MPICH closes its file between creation and attachment, so it can hit another job. |
| A private `/dev/shm` and IPC namespace | Not tried: it needs user namespaces, which many sites disable. |
| A preloaded library that writes a marker first | Chosen. It needs no knowledge of names. |

A private System V segment has no name before it exists, so the library gives it a random key. A marker
is removed with its segment, because a program can allocate a shared window at every step.

The first version left one System V segment in its first run. The inferred cause: the agent read the
markers while an old rank, not yet recorded by the fence, was still in `MPI_Init`. The agent now renames
the marker directory first, and a rank that finds it gone removes its new segment and kills itself.
33 runs of the 6 tests then left nothing. One of them failed on segments that were already marked for
destruction and still mapped by an exiting thread; the test now ignores that state.

One test later failed once, with Open MPI, while other jobs ran on the host. Every Open MPI job probes
`shm_open` with the same names. The library wrote no marker if `access` found the name, and then passed
`O_CREAT` on, so it created an unmarked segment if the other job removed its own in between. With a second
thread that probes the name, 9,982 of 20,000 segments had no marker. Now an existing name is opened without
`O_CREAT`, and none lacks one. That this race caused the one failure is inferred, since its log was not kept.

Still open: a rank that is killed between creating a segment and its check of the directory, after the
agent has read the markers between the two preceding calls; and a SIGKILL of every process of a job,
the cleanup process included.
