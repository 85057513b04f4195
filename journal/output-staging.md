# Staging and publishing files

## Problem
An unmodified model writes by relative path, keeps files open across steps, and truncates them again
when its initialization is repeated. All ranks may write one file. Any node can die or pause at any
point, and the published bytes must not show it. All of this has to work without privileges on a
shared file system.

## Where relative paths go
Only the chosen option was built; the others were rejected by argument.

| Option | For | Against |
|---|---|---|
| A per-generation directory of symbolic links | Reads need no help. | A write through a link damages the input or result, so earlier output must be copied at each recovery. 100,000 links took 4 s on local ext4 (one run, loaded host). `..` and `getcwd` change with the generation. Each epoch must scan the tree. |
| overlayfs in a user namespace | Catches everything. | Sites often disable user namespaces. One upper layer cannot be shared by several hosts, and publishing would change a mounted lower layer. |
| seccomp notifications | Catches static programs. | Every `open` of the process goes through the agent, and returning a descriptor needs Linux 5.9. |
| Wrappers inside librespare | No environment variable. | Misses child processes and wrapper scripts, and depends on link order. |
| **A preloaded library that asks the agent** | A generation starts with no file system work. The agent knows which names changed, and can hold a rank at the call. | Misses static programs and glibc's internal calls. Each call is a round trip. |

The library is embedded in the agent and served from a memfd, so nothing is installed. It holds no
policy: `respare_get_output_path` and relative paths share one implementation in the agent.

## Who seals a file
Ownership by first writer races with a slower rank that first touches the file after the owner has
sealed it, and it would reorder publishing when the owner changes. So a hash of the name fixes the
owner for the job, and workers exchange the used names at each cut: one allgather, and a second if
there is work. A rank that holds no file open does not wait unless it asks for one.

Cancelling that exchange at an abort is unsafe: one node's ranks would continue while another still
copies or evicts their files. Instead a worker that has contributed stays frozen, and one that learns
of the abort first abstains.

## Fencing a publisher
A lock directory per incarnation is not enough, because a node that pauses before it creates its
directory wakes and fences its successor. There is one directory per worker, taken by renaming it,
with the progress marker inside. Any node may take it; the right holder takes it back.

Offsets do not protect an update in place: a paused publisher holds a descriptor and later writes an
old header. So it first records its intent inside the lock directory, and the next holder replaces
that one file with a copy. Property tests crash and pause the publisher at every step.

One pause in 1,600 soak runs still failed a job. The fenced node kept taking the lock back, those
attempts used up the 8 retries for a missing file, and its last rename then moved a file that the
successor was removing. Lost locks are now counted apart, and a stopped service does not retry.

## Finding changed bytes
Wrapping `write` would miss stdio, POSIX AIO and mappings, and a miss is a wrong result. So a file
that was open for writing is read and compared by 64 KiB checksums. The bytes written follow the
change; the bytes read follow the file's size.

A 32-core AMD EPYC virtual machine, ext4, one rank, 3 alternating runs of
`respare run --ranks 1 -- output_benchmark WORKLOAD COUNT` (an example of respare-output).

| Workload | One thread (f689fe8) | Up to 8 threads (5fc87ef) |
|---|---|---|
| `update 1024`, 7 bytes per step in 1 GiB, 300 ms interval: median stall | 168-187 ms | 36-42 ms |
| The same, worst stall (the first epoch copies the whole file) | 0.48-2.7 s | 0.48-0.55 s |
| `create 3000`, small files, no checkpoint: whole job | 2.1-5.3 s | 1.8-3.6 s |
| `stat 10000`: one forwarded call | 131-135 us | 128-142 us |
| `append 5000`: path, open, write, close | 234-252 us | 241-256 us |

The first two rows show the parallel scan alone, and the third the parallel syncs alone; that gain is
within the noise. I expected a forwarded call to take 20 us, and have not profiled the difference.

## Positions in input files
This was the first design; [input-positions.md](input-positions.md) has the current one.

A program that read forcing data sequentially resumed at the wrong record and exited 0. Input
positions now travel in the output record. A cut lists `/proc/self/fd`; other calls, except the
first, do nothing. The cost is not measured.

| Reader | Choice | Rejected, by argument |
|---|---|---|
| C stream, gfortran unit | The library's own tell and seek. Writable ones count if the file is unchanged, because Fortran opens for writing by default. | The descriptor's offset includes read-ahead. |
| `std::filebuf` | Search private memory once for the object that owns the C stream. | Wrapping `filebuf::open` misses moves, and `RTLD_NEXT` misses a libstdc++ loaded with `RTLD_LOCAL`. |
| NetCDF, HDF, gzip | Recognized by signature and left alone. | Moving the descriptor invalidates the offset that the library caches. |
| A descriptor that the resumed program has moved | A warning. | An error would fail programs that seek correctly through their own buffer. |

One pattern gets worse: a program with an unprotected record counter that catches up after its first
checkpoint call now skips twice. It cannot be told from a sequential reader.

## Output paths keep their segments

Returning the name itself from `respare_get_output_path` would delete about 1,300 lines. It was rejected without a trial, since the released contract
needs a file per request. An `_APPEND` path is an empty file, which a program may truncate or write with MPI-IO from offset 0. A shared `_CREATE`
gives ranks at different steps different files. `AppendFile` already is an ordinary staged file; its remaining stop is about unregistered handles.

## What went wrong
- `FNUM` over all unit numbers, to find a descriptor's Fortran unit, crashes on the number that a
  finished internal write leaves behind. `INQUIRE(FILE='/proc/self/fd/N')` works.
- libgfortran's flush of all units skips those from `NEWUNIT=`. A stream file came back as zeros of
  the right length. Each held unit is now flushed by number.
- libgfortran caches a file's length, so after a repeated `STATUS='REPLACE'` a direct-access read failed
  with "Non-existing record number". Only a write raises that length; it goes to `/dev/null`.
- Open MPI keeps `NAME-JOB-PID.lock` beside an open file. Each kill left one more in the results.
- A rank that rolled back in place kept its old cut, and the agent held its next request for good.
- A shell's `cd` passes an absolute path, and `tar` calls `chown`; both bypassed the first wrappers.

120 runs of the four C and Fortran test programs (8 ranks, both checkpoint modes,
intervals from 5 ms) under 619 random kills and pauses all matched the run without checkpoints.
