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
eventually gets its time. The third hang in a row ends the job with a diagnosis. These factors are choices, not
measurements.
