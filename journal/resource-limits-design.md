# A job stays within an unprivileged user's limits

## Problem

The tests ran as root, for whom the kernel does not enforce the limits on pipes, processes and descriptors in flight. Six bugs ended jobs
that had started. The rule is that a job which starts also saves, restores and moves, or is refused first with the value that it needs.

## Descriptors of `MPI_Init`

A restore runs `MPI_Init` before it knows the program's numbers, so numbers 0 to 895 hold placeholders meanwhile. A hard limit of 1,024
left 128. Now 64 placeholders are released whenever MPI gets one of the last 16 numbers, from 895 downwards. Waiting for `EMFILE` was rejected,
since `recvmsg` and direct system calls cannot be repeated. So was a range that depends on the limit, which would take numbers from
programs whose MPI needs few.

## Pipes

Beyond `fs.pipe-user-pages-soft`, a new pipe has two pages and cannot grow. A restore accepts that if the content fits. A cut copies the
content through a new pipe, so beyond the limit it saves only what a restore can write. Left: a user who passes the limit between
a cut with more than 8 KiB in a pipe and its restore. Shrinking MPI's own pipes would make that rarer, but changes the library's behavior in every job.

## Threads

| Work | Without a new thread |
|---|---|
| `spawn_blocking` of the agent and the supervisor | tokio queues it, as long as one blocking thread exists. So these runtimes start one, and keep all. |
| Allocations, syncs and publications | The dispatcher of `respare-shard` runs them. |
| The forwarding of stdout, which never ends | Its thread starts with the service. |

Waiting for a thread was rejected: the job's own idle threads can hold the limit for ever. A rollback still needs new processes.

## Descriptors of an agent

The peak of any process during a take-over on one host, with one lane and one run each:

| Workers | Peak | First estimate, with one connection per new node | Estimate with three |
|---|---|---|---|
| 32 | 220 | 272 | 304 |
| 128 | 672 | 532, at which the take-over failed | 760 |
| 200 | 962 | | about 1,040 |

The start does not require room for a take-over, which would refuse large jobs that never move.
