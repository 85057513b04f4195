# Detecting a job that hangs in MPI

A job whose MPI could not connect waited for ever, and reported that all ranks were computing. A step of any
length must stay legal.

| Option | For | Against |
|---|---|---|
| A default `--step-timeout` | It existed. | An unmodified program has no steps, and no default suits every model. |
| Ranks that use no CPU | It needs no wrapper. | MPI spins while it waits. |
| One rank that waits long in MPI | Each worker decides alone. | An I/O server, or any rank behind a slow one, waits legally. |
| **Every rank waits in MPI, and no call has completed** | One computing rank clears the job. | A single slow collective looks the same. It needs agreement between workers. |

The wrappers count completed calls in the rank's control page. A worker whose ranks have all waited for the
timeout joins an allgather. That alone proves nothing, since the first workers may have moved on by the time
the last one joins. In a second allgather each reports whether it has waited ever since, so all waited at one
instant. A rank with a second running thread counts as computing.

The first timeout is 15 failure timeouts, 30 s by default. It doubles with each hang, so that a slow collective
eventually gets its time. The third hang in a row ends the job with a diagnosis, after [a longer wait](hang-timers-design.md). These factors are choices, not
measurements.

## A long transfer
One call that moved data for over 30 s was a hang, and for over 120 s ended the job. During a wait, a worker now adds up the TCP byte counts of its ranks'
sockets four times per timeout, and 1 MiB/s counts as progress. That rate is a choice: the cuts of a deadlocked program also send messages.

| Rejected | Why |
|---|---|
| The counters of the host's interfaces, which would also cover RDMA | Other jobs and the epochs would hide a hang. |
| A timeout from the call's size | It needs a lower bound on the bandwidth, and the size of every kind of call. |

Left: RDMA, shared memory, and hosts without `pidfd_getfd`. The test is `transfer_that_outlasts_the_hang_timeout_causes_no_rollback`.

## One rank outside MPI
A rank that hung outside MPI counted as computing, so its job waited for ever. Nothing tells a busy loop from a long step, except that a
long step comes again after a rollback. So the job rolls back once, and then trusts the silence (`supervisor/src/late_cut`).

| Question | Choice | Rejected |
|---|---|---|
| Who is a suspect? | A rank without MPI calls, I/O or children, while no rank communicates and at least half wait. | Every silent rank: each program with one long step would roll back. Only a thread that does not run: it misses a busy loop. |
| Which step is the longest? | The minimum over the workers of each one's longest pause | The maximum: a worker with idle I/O servers would give hours. |
| When does the trust end? | Three epochs after the last forced one, and only once one is saved | After a time, or a count of opened epochs: with refused epochs, one long step would be rolled back for ever. Never: a second hang would be saved. |
| Is a suspect's cut forced? | No. A known long step of one rank therefore delays an epoch by its length. | Yes: only one epoch is kept, so a saved hang loses the run, and a missing cut only one step. |

The factors are choices, not measurements. Regions have no such rollback, since nothing can check beforehand that their repeated initialization succeeds.
