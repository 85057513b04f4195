# Kernel state: saved exactly, or refused

An image holds memory. What the kernel holds for the process had to be listed at every cut, for an
unprivileged user, without ptrace. The table of results is in [the manual](../docs/kernel-state.md).
All times below come from a host with a load average near 90 on 32 cores, and are not reportable.

## Whose descriptor is it?

A restore runs `MPI_Init` while the image is still being rebuilt, so MPI takes descriptor numbers before
the application's are known.

| Option | Result |
|---|---|
| Everything new after `MPI_Init` is the application's | Wrong: MPI connects lazily, and MPI-IO opens files. |
| Everything above a base number is MPI's | It takes an unknown descriptor for MPI's, and limits the application to the base. |
| A base of 1024 or more | Not built. A library that uses `select` overflows its `fd_set` there. |
| **Record each descriptor that the lower libc creates or closes; reserve 896-1023 for the time before the restore** | Chosen. |

Only descriptors from before the restore need other numbers; later ones need only an owner. Placeholders
fill the free reserved numbers, so an application with 1,500 files passes over them. Two wrong guesses:
the application took a reserved number that MPI had closed (the close now leaves a placeholder), and a
program of the C API opened its files before the lower half was loaded (`respare_init` now reserves).

| Capture of a rank with 6 descriptors | Median |
|---|---|
| Listing and `fstat` of all placeholders | 1.15-1.37 ms |
| Seeking past them in `/proc/self/fd`, with `fcntl` and `fstat` on each | 1.29 ms: the cost was the calls, not the listing |
| One `poll`, which rejects `O_PATH` descriptors | 0.59 ms |

## Questions that the kernel does not answer

| Question | Method | Rejected |
|---|---|---|
| Do two descriptors share a description? | Toggle a flag that the object ignores. | `kcmp` is optional, and containers filter it. |
| Which two sockets are a pair? | `sock_diag` | A probe byte can reach another process. |
| Is an eventfd a semaphore? | Add 2 and read it back. | `fdinfo` says so only from Linux 6.5. |
| Does another rank write this scratch file? | Each locks one far byte, then tests it. | Leases do not work on NFS. |
| Did a child leave a background process? | Search `/proc` for the rank's tag, only after the children's page faults have changed. | An inherited pipe: Python closes it. A subreaper changes what `wait` returns. |

The lock that detects another writer now serves only while MPI is not initialized; see
[shared-kernel-state.md](shared-kernel-state.md), which also replaces the rules for `~/.cache` and wrapper scripts below.

## Temporary files

With cuts at any MPI call, even "write `/tmp/x`, barrier, read `/tmp/x`" is state. Refusing every written
temporary file would refuse harmless programs, and staging them would break sockets and node-local names.
So the agent lists the paths that a rank has changed there, and the image holds their content, or their
absence. A surviving agent removes what the lost generation created.

## What libc shows

| State | Choice | Alternative |
|---|---|---|
| Monotonic and CPU clocks | Continue from the cut, like the saved timers. A wait's converted deadline is in thread-local storage, and a restore expires it. | Adding the elapsed calendar time would fire watchdogs. [Later reversed](bugs/wall-clock-budget-overruns-time-limit.md) for the monotonic clocks. |
| Owners of recursive mutexes and write locks | Each thread lists the locks that it holds, and a restore rewrites their owner. | Keeping the old id in `struct pthread` costs nothing per lock, but sends stale ids to the kernel from a dozen functions. |
| `getpid` | Constant, since file names contain it. | The real id silently splits `scratch.PID`. |
| Inode numbers | Constant while a file is open. | None was planned. SQLite refused to write a "moved" database after a restore; libgfortran's `INQUIRE` and HDF5 compare the same numbers. |

Other failures that the patterns found:

- A pending suspension signal refused every cut of a threaded program.
- Refusing any use of `shmget` refused every program of Debian's MPICH, whose UCX tests it at load time.
- `extern "C-unwind"` under `panic = "abort"` made `pthread_cancel` of a sleeping thread abort.
- Installing the saved default disposition discarded a pending `SIGWINCH`.
- Without any kill, `shutil.rmtree` failed in staged directories, because `lstat` and `fstat` disagreed.

## The patterns

The 267 cases of [real-models.md](real-models.md) were rebuilt from its description as coroutines, many per
job, in `crates/dev/mpi-tests/programs/patterns`: 275 in C (10 ways to write, 9 life cycles, up to 4
locations; 8 ways to read, 4 sources; 27 others), 14 in C++, 26 for NetCDF, HDF5 and SQLite, about 40 in
Fortran, 13 in Python, 23 kinds of kernel state on five MPIs, and 23 obstacles.

One run of the C patterns with 12 kills ended with a failed check near its last step, whose message was
lost. The suspected cause is that the names under which restores wrote temporary files displaced the
removed paths from the agent's list of 256. They are no longer listed. Four later runs with 10-12 kills passed, one of them
before that change, so the cause is not confirmed.

## Changes that no image knows

An image lists only what its rank had changed before the cut. A file that existed before the job and was first
changed after the cut stayed changed, and so did everything that a lost node had created in a shared directory.

| Option | Verdict |
|---|---|
| The agent keeps the originals in memory | Lost with the node. |
| A log in the output directory | A spare cannot tell whether its `/tmp` is the lost node's. |
| A log per rank | Wrong when one rank creates a file and another appends: the order of undoing is unknown. |
| **One log per job, in the temporary directory itself; the first entry for a path wins** | Chosen. It is visible exactly where the changes are. It costs a file per changed path and generation, and one copy of an existing file. Not timed. |

`/dev/shm` and `/run` now count as temporary directories. MPI's segments are told apart by the half that opens
them, since a list of name prefixes would miss an unknown MPI. In `~/.cache`, saving every written file would copy
downloaded models at each cut, so only a file that already has content when it is written is saved.

A wrapper script runs again before a restore, and `mktemp -d` gives it a new name. Seeding `mktemp` would depend on
its version, and a refusal would stop harmless scripts. Linking the new name to the old one breaks the script's
`cd` and `rm -r`. So the old name becomes a link to the new directory, paired by parent, length and creation time.
Wrong guess: that an agent could remove the log when it stops. `respare run` kills its agents, so it does that too.

Sixteen further 12-kill runs of the C patterns, before the log, failed no check; six of them ran out of steps after
11 kills and compared no output. The last step of `write_after_unlink` creates a file with `O_EXCL`, which fits the
suspected cause, and the log no longer depends on the list of removed paths.

ROMS's image grows from 308 to 460 MB between steps 1,200 and 7,200, both with no restore and with ten.
