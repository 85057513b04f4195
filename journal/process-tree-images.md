# Images of a rank's process tree

## Problem

A restore ran the rank's command again, and replaced only the process that called `MPI_Init`. Every command of a wrapper
script before the program therefore ran twice. The second run needed a view of the files of the past, its new `$$` and
`mktemp` names were paired with the old ones by similarity, and its background writers were counted so that repeated
appends could be dropped. None of that can be exact. `value=$RANDOM; echo $value; ./model; echo $value` printed two
values, and `./model | tee log` was refused. Of 297 recorded bugs, 57 came from running something twice or from regions
(model-labelled).

## Decision

Every process that the rank's command has started is a *member* of its tree, and part of its image.

**A cut.** The rank sends glibc's `SIGSETXID` to each member, parents first, so that no running process can fork another
and no child of `vfork` is stopped before its `exec`. Orphans are found by the launch's `RLIMIT_LOCKS` tag. The handler
connects to the rank and loads a lower half, which sends the member's memory, attributes and descriptors, and is then
unmapped. Members continue when the rank does. A rank without members pays one comparison of its credentials.

**Descriptors.** The rank receives a duplicate of each, and saves them as if they were its own. The existing table then
has both ends of every pipe, and knows which descriptions are shared. A restore hands them back. That needed no new code
for files, offsets, scratch files, stdin, pipes or `flock`.

**A restore.** The agent executes the command as before. The preloaded constructor forks the chain of ancestors from the
launch record, so MPI starts while the shard is rebuilt. Once the image has arrived, each process forks its other
children, including those that had exited unawaited. A helper child of the rank creates the orphans, and with
`CLONE_PARENT` the children that the rank has had since before its `exec`. The wrapper's changes to the environment and
to four resource limits are in the launch record, since `MPI_Init` needs them.

**Process ids.** All members share one table from saved to current ids, which `exec` passes on. A new process whose
kernel id equals a saved one appears with 2^22 added. A shell that polls its program for hours would otherwise meet that
collision.

## Options

| Question | Rejected | Why |
|---|---|---|
| How to read a member | From outside, with `process_vm_readv` | Yama denies it to a descendant, and the code for kernel state reads `/proc/self`. |
| | From a fork of the member | A fork lacks its threads, timers, pending signals and POSIX locks. |
| | A lower half that stays | Each subshell would inherit it, with its 128 reserved descriptors. |
| Where a member is cut | Only inside `wait4` | It covers no pipeline and no monitor. |
| Who reopens a shared description | Its outermost holder | It needs a second implementation of sharing, and a protocol for pipes. |
| The executable of a restored process | Always the saved one | It, or a library, can be a file that only the restore brings back. |
| | Never the saved one | Backtraces and debuggers read `/proc/PID/exe`. So a child first tests whether the saved one loads. |
| Translating the result of `wait` | Wait with `WNOWAIT`, then reap with signals blocked | A `SIGCHLD` handler would run in between, and take the child. The previous table is kept instead. |
| The signal during `exec` | Block it | A program without the runtime dies when it unblocks it. It is ignored, and the rank repeats its request. |

These were rejected by reasoning. None was built.

## What failed first

- A rank noticed that its wrapper had been killed, and called `MPI_Abort`. Under load the supervisor handled the abort before the exit, and ended
  the job. It now looks for the wrapper's exit first.
- ksh makes its pipelines from socket pairs that are shut down in one direction. Those, and a closed peer, are now saved.
- Python closes the launcher's socket before it starts the rank, so the rank could not recognize it in the parent. The
  supervisor now names its descriptors.
- `system` and `pclose` wait through libc's internal call, with the old id. `os.system` then returned at once after a
  restore. The entries of `wait4` and `waitpid` are patched too.
- `env -i sleep` had no handler. `exec` now also passes on the path of the lower half.
- Suspending an `strace` that traces the rank stopped the rank, and the cut hung. See [Tracers](#tracers).
- Monitors hold state that a rank may not: `tail -f` an inotify instance, `vmstat` a partly read file of `/proc`, asyncio
  an epoll set, and `flock` an exclusive lock on a file that nobody writes. Members may hold these. The offset in a file
  of `/proc` then refers to the new host's text, and a restore fails if the lock stays taken for 5 s.
- `tail -F` watches a directory, and the kernel reports only the inode of a watch. The runtime now records each path.
- `pgrep -P $$` compared a saved id with the contents of `/proc/PID/stat`. After a restore, the listing of `/proc` and other
  processes' `stat` and `status` show the application's ids. Such a descriptor is a copy, so rewinding it gives the old text.
- A wrapper set Open MPI's backing directory to `$PALS_SPOOL_DIR`. The restore gave MPI the first launch's directory, and hung
  before the ranks resumed. The launch record now names the variables whose paths occur in the wrapper's values, and MPI gets the new paths.
- A program that its wrapper had copied to a temporary directory saw the shell as `/proc/self/exe`. `readlink` now returns the saved target.

## What members hold

The first design refused the cut for a member with shared memory, a stream connection, a device, or other credentials. 64bc346 had
protected such jobs, since it ran the wrapper again. Any Python wrapper that used `multiprocessing` was affected.

| State | Decision | Rejected, by reasoning |
|---|---|---|
| Shared mappings | They enter the rank's table of scratch files, so sharing with descriptors, names and other ranks needs no new code. The rank asks the member for the bytes of a file without a name. | Sending the bytes with the member's image: another rank's script can still write them then. |
| Connections within the tree | A new socket pair, or a new loopback connection, with the unread bytes | `TCP_REPAIR` needs `CAP_NET_ADMIN`. |
| A connection to a service | The peer's state is in no image. A TCP connection that has received nothing is connected again and shut down for reading; any other is reset. Both warn. | Reconnecting all: a download would repeat its bytes. A plain end of file: a reader would take a part for the whole. |
| The same, while the rank reads a member's pipe | It refuses the cut. | A reset: `nc host port \| ./model` would end its input early. |
| Pseudoterminals | A new pair. The kernel cannot peek, so the cut reads the output and writes it again without `OPOST`. | Opening `/dev/pts/N` again: it can be another session's. |
| Other devices | Opened again by name, with a warning | |
| FIFOs | A new inode with the unread bytes. A member that waits in the `open` of one can be cut, since its path is the same in every generation. | |
| Credentials and namespaces | Each process applies its own difference from the agent, after it has forked its children. | Applying them from the outermost inwards: an orphan's creator would lack the capabilities. |

`setpriv --regid` needs no test: Open MPI's launcher rejects such a rank under `mpiexec` too.

## What `MPI_Init` finds

The ranks restore their files together, through MPI, so `MPI_Init` ran before them. It silently missed a parameter file that a wrapper had
put in a temporary directory or in its working directory.

| Option | Result |
|---|---|
| Restore the cut's temporary files first | Rejected. A rank can read what another rank's script has written, and there is no barrier yet. The script can also have removed the file. |
| Keep all temporary files as they were at `MPI_Init` | Rejected. It doubles a copied input. |
| Keep the directories, and the files that `MPI_Init` has opened or loaded | Chosen. The lower half's `open` hook finds them. A restore creates what is missing, and substitutes a memfd for what differs. |

Such a rank starts MPI only once it has its image. Any other still starts it while the shard is rebuilt.

A script keeps the values that it has derived from its first host, as all its memory: a new value beside results of the old one is a
state that no run has. MPI is a new instance, so it gets the new host's name or address where a variable holds the first one's.

## Tracers

A tracer must run while its tracee takes the cut, and its `ptrace` or `perf_event` state is in no image.

| Option | Result |
|---|---|
| Refuse the cut | Built first. It ends jobs that 64bc346 protects. |
| Execute the tracer again | Not built. It would truncate its output, and open it before the files are restored. |
| Leave it running, and restore a placeholder that passes on the tracee's exit status | Chosen. The trace ends at the first restore, with a warning. |

## Regions

The program of a rank with regions starts again, and its wrapper is an image: see [wrapper-images-under-regions.md](wrapper-images-under-regions.md).
Where that is not possible, the wrapper runs again too. Both get the saved versions of the files of the first run.
These guesses have become a stop with status 2 (`staging/src/initialization/divergence.rs`):

| Before | Now |
|---|---|
| A new name or link target stood for the most similar first one, and the job's output was searched for it at the end (730 lines). | It stops the job, unless it is temporary or is gone when the rank resumes. |
| Other arguments and upgraded system libraries went unnoticed. | They stop the job. A script in a system directory is held. |
| An input that steps had updated was read in its last version. | The read stops the job. The first version would silently break a program that relies on the released behaviour. |
| Above 4 GiB, 64 KiB at each end told an append from an edit. | Any change stops the job. |
| The loser of a race waited 5 s for the winner, and then won. | It waits 120 s, and then stops the job. |

This ends jobs that the pairing recovered, such as one with `ln -s "$(mktemp -d)" work`, if their wrapper has no image.
The environment is not compared: shells and launchers put process ids and host names into it, so every job would stop.

## Where the code is

| Path under `crates/rank` | Job |
|---|---|
| `rank-ipc/src/process_tree.rs` | The launch record, the roles of new processes, and their messages |
| `image/src/member.rs`, `tree_launch.rs` | A member's signal handler; the creation of the tree before `main` |
| `image/src/interpose/children.rs`, `exec.rs`, `image-abi/src/process_ids.rs` | Process ids in `fork`, `wait` and `exec` |
| `lower-half/src/tree` | Suspension, capture and restore |
| `kernel-state/src/member_state.rs`, `descriptors/members.rs`, `process_list.rs` | A member's kernel state |

Images no longer use `staging/src/initialization`. The pairing of temporary names, the repetition of a wrapper's renames,
the count of its appends, the draining of its pipes and the digest that recognized the rank are deleted.

## Tests

`mpi-tests/tests/process_tree.rs` restores bash, dash, ksh, zsh, tcsh and Python through a killed rank and a killed node.
`wrapper_resources.rs` covers what members hold, and what `MPI_Init` finds.
`diverging-initialization-ends-job` covers the stops of regions. The first run of the whole suite failed 14 of 1,904 tests: nine were
expected failures that passed, three relied on a repeated wrapper or a refused pipe, one had a reference whose lines `mpiexec`
interleaved, and one was the spool directory above.

## Limits

- A member with another user id, root directory, or user, PID or network namespace, or with a mount of its own, refuses the cut by name.
- A staged file that `MPI_Init` has read and the job has changed is read in its version of the cut.
- Every member is saved at every cut, although one that has not run could reuse its last image. The cost is not compared with that of 64bc346.
