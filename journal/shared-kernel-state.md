# Kernel state that ranks share, and the end of "outside the rule"

Release 0.2 saved kernel state one rank at a time, and its manual ended with a table of six things that were
neither saved nor refused. No times were taken for this entry: the host's load average was 50 to 100.

## Shared scratch files

Rank 0 wrote a counter in `$TMPDIR` and rank 1 read it. Each image held a copy, a restore made two inodes, and
the job ended with status 0 and wrong numbers. The marker lock detected only two *writers*.

| Option | Verdict |
|---|---|
| Refuse: readers take the marker lock too | It would stop every model that shares a table through `shm_open`, and a closed mapping has no descriptor to lock. It remains for cuts outside `MPI_Init` and `MPI_Finalize`. |
| Each rank saves a copy, all install it, then all open the name | Right for named files, with barriers. 32 ranks would save one table 32 times, and unlinked files have no name. It remains for closed files. |
| The agent chooses the saving rank | `respare run` puts several agents on one host, and their ranks share `/tmp`. |
| Pass unlinked files under a temporary name | It fails for memfds, and a kill leaves the name behind. |
| **The ranks exchange their inodes through MPI; the others reopen the saver's descriptor in `/proc/PID/fd`** | Chosen. It treats named, unlinked and memory files alike. |

| Collectives on a duplicate of `MPI_COMM_WORLD` | No rank has a scratch file | Some rank has one |
|---|---|---|
| Per cut | 1 allreduce | 2 allreduces, 1 allgather, 1 allgatherv |
| Per restore, with the process ids | 1 allgather, 1 allgatherv | 2 allreduces, 2 allgathers, 2 allgathervs |

The first allreduce also proves that every rank's threads are suspended, and the second that no rank continues
while another still reads. Even closed files need both, which 0.2 lacked: a rank could append to a file before
another had saved it. The pattern `concurrent_writers` increments a shared counter from a thread of each rank.
A rank that refuses the cut makes the same calls with an empty list. The allgatherv carries about 25 bytes per
rank and held file; it has not run on more than a few ranks. Each allgather has since become an allreduce
([slow-recoveries.md](slow-recoveries.md)).

Wrong guesses:

- That a read-only mapping of a memfd is a daemon's. It can be another rank's, so the decision follows the exchange.
- That the first version of the test showed anything. It passed on four MPIs with that fault, presumably because its kills
  fell into the collectives of its setup. It now holds an obstacle until the setup has ended.

## Mappings without a descriptor

Darshan closes its log after `mmap`; with 3.6.0, linked and preloaded, 4 ranks and 3 node kills, no epoch was
refused, and each rank's log counted exactly its 600 writes.
 A `multiprocessing` lock is a semaphore that has lost its name too.
`/proc/self/map_files` needs a privilege, and keeping a hidden descriptor for each `mmap` would release POSIX locks
when it is closed. Saving only the mapped pages misses what `mremap` can still reach. So the cut uses `mremap` itself,
with an old length of 0, to get a second mapping up to the end of the file.

glibc's `shm_open` and `sem_open` open their files by internal calls, which the agent did not see. They were
replaced at first; the [redirected entries of glibc](system-call-filter.md) made that unnecessary.

## Process ids

Refusing would need to know that a program has sent its id to another rank. Instead a restore gathers each rank's
first and current id, and its parent's, and translates those of the same first host. An id whose process is now on
another host gives `ESRCH`. `process_vm_writev` waits while its target takes a cut, since the writer can continue first.
A write to another rank's `/proc/PID/mem` does not wait.

## The six rows

| Row | Now | Rejected |
|---|---|---|
| `~/.cache`, `~/.nv`, closed `shm_open` segments | Saved and undone like `/tmp`. | "A cache differs between plain runs too" holds for entries, but not for the lock file or half-written entry that a lost generation leaves. The cost is that downloads are copied at each cut, and that another job can miss an entry during a recovery. `--unprotected-directory` is the user's own exemption, and stays one. |
| A wrapper script's random names | Paired by template and age, or by argument and variable. A file moves to the new name when the rank exits. | A link from the old name breaks when the rank renames a file onto it. A link from the new name alone makes the script's `mv` move the link. No first cut can tell that a name is random, so none can refuse it. |
| Code that is overwritten in place | Mapped again like any private mapping. | Only the running executable needs the old exemption: the kernel refuses to open it for writing. |
| Inode number of a closed file | Kept for scratch files. For outputs, see below. | |
| A partly read file of `/proc` | Refused; a file at its end is read to its end again. | The same offset in other text tears a number. A test read would consume a byte, so the test reads to address 0, which fails with `EFAULT` exactly if text is left. |
| `read` and `write` on a socket with a timeout | They continue, also inside stdio, whose table of functions is changed. So does a blocking write that a cut has left partial, which the row did not mention. | |

Reading the code for the second row showed that `{ ./model; echo after; } > /tmp/log` would lose its last line, since a
restore replaced the inode that the script held. Such a file is now rewritten in place.

A program wrote a file, closed it, and called `stat` 100 times:

| | Inode number | Changes within the run |
|---|---|---|
| Five plain runs | 10010733, 10017398, 10017394, 10017406, 10017430 | 0 |
| respare, no failure | 10018737 | 1 |

So the number differs between plain runs too, and no reproducible result can contain it. Its constancy is lost,
though, and already without a failure, because publication copies the file. A number derived from the name would be
constant, but would hide from a log handler that its file was rotated. Carrying an id in each file's output record would
be exact; it was not built.

## Inode numbers in one place

Two layers replaced the `stat` family: one in Rust for restores, and one in C for working copies, which missed `statx`
and `__xstat`. The Rust layer cannot serve regions or other architectures. The C library is absent under
`--no-stage-relative-paths`, and cannot be loaded there, since it installs the seccomp filter. So `identity.c` now does
both jobs, and is built a second time, alone, for that option.

## Directory listings

An offset in a listing is a hash or a counter of one instance of the directory.

| Option | Verdict |
|---|---|
| Save the number of entries read | Another instance has another order. |
| Enlarge glibc's buffer in `opendir` | It depends on the layout of `DIR`. |
| Read the rest at the cut | A suspended thread can hold the stream's lock, and `telldir` would stay refused. |
| **The first `readdir` reads all entries into memory** | Chosen. POSIX allows it. A test for an empty directory now lists all of it. |
