# Attributing stdout to steps

## Problem
Merged stdout is ordered by step, then rank, and must not depend on where epochs fall. So every
checkpoint call must learn how many bytes the rank has printed, within the 100 ns that the whole call
may cost. Bytes can come from stdio's internal writes, libgfortran, `/dev/stdout` or a child process,
so counting in a wrapper of `write` is not enough.

## Options
A 32-core AMD EPYC virtual machine, otherwise idle; range of 6 runs. The first four rows are loops of
1,000,000 calls in C.

| Check | ns per call | Verdict |
|---|---|---|
| `getppid`, the floor of any system call | 188-232 | |
| `lseek` on a memfd as stdout | 189-213 | Too slow. |
| `FIONREAD` on a pipe | 295-339 | Exact, but too slow. |
| Peek at the next byte of a mapped memfd | 0.3-0.7 | Not exact; see below. |
| Whole checkpoint call with `FIONREAD` | 353-906 | Used for the first 1,024 calls. |
| **Whole checkpoint call with an AIO poll ring** | **18-34** | Chosen. |

The last two rows: `respare run --ranks 1 --checkpoint-interval never -- output_benchmark quiet COUNT`
(an example of respare-output) with 1,000 or 1,100 steps, and with 10,000,000. A step that prints a
line takes 3.6-4.1 us, its own `write` included.

I expected a system call to cost about 60 ns, which would have made `FIONREAD` sufficient.

The peek was rejected without being built. It cannot tell a written NUL byte from an unwritten one,
and a sentinel byte races with a child's writes. A memfd is also a regular file: `echo > /dev/stdout`
truncates it, and libgfortran buffers it. Skipping the check when the step was too short to contain a
`write` would meet the target in a tight loop and in no real program, so that was rejected too.

## The choice
Stdout stays a pipe. The rank submits one `IOCB_CMD_POLL` for its read end. The kernel completes it
inside the writer's `write` (`aio_poll_wake` does so inline when it is given an event mask, which a
pipe passes, and the context's lock is free), into a ring that is mapped into the rank. While head
equals tail, nothing was written. Otherwise the rank submits again and measures with `FIONREAD`. A
sequence lock covers the race with the agent's reads. io_uring could do the same, but many containers
and sites disable it.

The cost elsewhere: a process with an AIO context takes 60-88 ms to exit instead of 0.5-2 ms (8 runs
each, on a loaded host), which delays the detection of a killed rank. So the context is created only
at call 1,024. Earlier calls miss the target, by about 0.4 ms in total.

## Large output
300 MiB from one rank with no checkpoint takes 2.8-4.3 s from start to exit; the rank itself prints at
350-410 MB/s. The bytes are copied several times, into fresh memory. This path was not optimized.

## Collectives of several threads
Every collective of all ranks began a step, whichever thread called it. With a second thread on its own
communicator, the step of a line depended on timing, and merged stdout differed between two runs.

| Option | Why not |
|---|---|
| No steps under `MPI_THREAD_MULTIPLE` | mpi4py asks for that level, and all but rank 0 would print only at the end. |
| Only the main thread's collectives | Under `omp single` the calling thread changes from run to run. |
| A step count per thread | A pipe does not tell which thread has written. |

Chosen: a communicator begins steps if the main thread has called its first blocking collective. The
step of an epoch still counts all collectives, since it must be equal on all ranks. A thread that prints
while another runs the collectives of such a communicator still races with it.

That race cannot be removed without knowing which thread has written, or giving up steps in every threaded program.
`mpiexec` has it too: the test of `printing_thread` requires that its plain runs merge the lines in different
orders, and that each rank's lines keep theirs under kills.
