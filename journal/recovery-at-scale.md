# 16,384 ranks on separate machines

## Questions

One host cannot answer these, since it has neither the memory for 16,384 MPI processes nor a network that can fail apart from it.

1. A job of 16,384 ranks at 128 per node once did not reach its first step in 170 s. Does it now, and if not, where is the time?
2. Does that job give the right digest after a power loss, a pause, a partition and an outage of the whole network?
3. How long does a recovery of 4,096 ranks on 128 machines take, beside one of 512 ranks (T39)?

## Method

138 virtual machines with 4 cores and 16 GB each, Linux 7.3, Debian's Open MPI 4.1.4 over TCP, and no shared file system. Their traffic passes
through user-space tunnels on their own cores, and processors differ by up to a factor of 2. The program is `examples/c/lattice.c` with 16 KiB per
rank and a sleep of 50 ms per step, which ends when rank 0 finds a file. A serial program computed the expected digest for that step count, and it
matched in every job that is listed with faults. No control ran under `mpiexec`, which would have needed a remote shell.

Every machine has one more interface, with the same address on all. Open MPI then connects to itself and hangs, so the agents got `--interface`.

## 1. The start was respare's fault

After 110 s, rank 0 had 16,276 descriptors, and every sampled rank was in `ompi_coll_base_allreduce_intra_basic_linear` below `MPI_Init`. The
probe for a call history sums 8,192 doubles eight times. Open MPI picks Rabenseifner's algorithm for that, which falls back to the linear one if there are
fewer elements than the largest power of two of ranks. So from 16,384 ranks on, each rank sent 64 KiB to rank 0 over its own connection.

| Option | Start |
|---|---|
| eac9c6ff | Not within 200 s |
| Forcing another algorithm through Open MPI's variables, as a diagnosis | 57.5 s |
| At least as many elements as ranks (chosen) | 59.4 s |
| Probing a small subgroup | Not tried: libraries choose by the communicator's size, so the guard would be weaker |

No test on one host reaches this size, so the fix has none.

Most of the remaining minute is the oversubscription. Open MPI waits for its launcher in sleeps of 100 microseconds, and 128 such ranks on 4 cores
leave little for those that still have work: half of all samples were in `clock_nanosleep` and the context switch. With a timer slack of 5 ms set from
outside, 2,048 ranks at 128 per node started in 15.7 s instead of 36.4 s (one job each). The product does not set it, since it would also lengthen the
program's own sleeps, and a real node has a core per rank. Wrong guess: the exchange of addresses. It was under 10% of the samples.

## 2. Faults

One job of 16,384 ranks on 128 workers, 4 parity nodes and 6 spares, with 27 GB of images, at afe1aaf0. All 137 surviving agents exited with 0.

| Fault | Rebuild | From the fencing until all ranks compute |
|---|---|---|
| Power loss of a worker | 2.0 s | 65 s |
| Pause of a worker for 30 s | 2.1 s | 55 s |
| Partition of a worker for 30 s | 1.6 s | 66 s |
| No packet arrives anywhere for 600 s | 2.5 s | 103 s from the first election |
| A drain of a node that was "stopped for 37% of the time" in that recovery | | 73 s |

The outage ended on the hosts within 1.6 s, and the job then fenced two healthy nodes of one stripe: the former coordinator as silent, at the moment of the
election, and another for a broken link 2.6 s later. That stripe had no tolerance left for 3 s. Whether the drained node was really slow is not known.

## 3. Recovery by size (eac9c6ff)

| Ranks | Per node | Stripe width | Start | Rebuild | Recovery |
|---|---|---|---|---|---|
| 512 | 32 | 16 | 4.9 s | 0.20, 0.20, 0.25 s | 2.8, 2.9, 2.9 s |
| 4,096 | 32 | 64 | 12.3 s | 0.58 to 0.91 s | 5.9, 6.8, 6.0 s |
| 2,048 | 128 | 16 | 36.4 s | 0.72 s | 28.9 s |

In the job of 4,096 ranks, the script also killed each replacement 1 to 2 s after its assignment, by mistake; the times count from that second kill.
T39 asks for 3 s and 1.3 times the figure at 512 ranks, so both are missed, by factors of 2.0 and 1.6. The rebuild at a width of 64 takes about 3 times
that at 16, against 1.3. No faster design was built, because known wrong results come first; these are not limits of the hardware.

## 4. The end of an outage

Since 019a259b, nodes and links get a grace period after an outage. Does a job on 138 machines, whose network returns at a different time
for each, still fence a healthy node? The simulator has no such outage. Machines of one core, with two ranks each, suffice for this.

At c92d95d9, one such job went through outages of 60, 20 and 300 s, each of which ended on the hosts within 1.6 to 3 s. It fenced no node, computed again
1.9 to 3.3 s after each election, and gave the expected digest. One rollback was reported as "was stopped for 2s": the watchdog took the agent's own pause for
another process's. That changes only the message and the counter that it is charged to, and is not fixed.
