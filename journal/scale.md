# Runs at scale on one host

Host: a 32-core AMD EPYC (Zen 3, no GFNI) virtual machine. Commit d371e47 unless stated.

## 1,000 ranks x 16 MiB on 1,128 nodes

`respare-bench control-plane --ranks 1000 --steps 60 --checkpoint-interval 2s`. One run of each kind;
all outputs were identical.

| Figure | Value |
|---|---|
| Wall time: unprotected, protected, protected with 2 failures | 35.9 s, 54.8 s, 44.5 s |
| Save time over 9 epochs: median, minimum, maximum | 1.66 s, 1.57 s, 4.38 s |
| Last acknowledgement to commit: median, maximum | 3.5 ms, 7.3 ms |
| False fencings and leader changes in 48 s at full load | 0 |
| Killed leader (not a worker): new leader, full redundancy | 0.79 s, 1.56 s |
| Silent leader (a worker): new leader, detection, recovery time | 1.05 s, 1.94 s, 2.76 s |

The first two wall times give a cost of 2.1 s per epoch, the first epoch included. This is a rough
figure: the run with failures was 10 s faster than the one without. With 130 steps at 414a0bd, the two
wall times were 63.1 s and 88.6 s.

## An error of `recovery` at 32 x 64 MiB

```sh
respare-bench recovery --ranks 32 --state-size 64MiB --steps 200 --checkpoint-interval 200ms \
    --failures 120 --timeout 80s
```

It ended with an error after 105 s, of which only the end of the backtrace was kept. A hang and a wrong
result were both possible. Repeated on a loaded host, it exceeded its own `--timeout` while it was
recovering from the 35th failure and still saving later steps: with a failure after every epoch, a job
advances about 4 steps per failure. The message said "did not end within 0ns", and now gives both times.

## Communicator

`respare-bench communicator --ranks 16 --ranks-per-node 16` (1 for TCP), and
`crates/dev/bench/mpi/communicator.c` under Open MPI 4.1.4 (ob1 with vader or tcp, unbound) on the same
machine. Microseconds, median of 3.

| Operation | Shared memory | Open MPI | TCP | Open MPI |
|---|---|---|---|---|
| Halo, 4 x 8 B | 1.55 | 2.04 | 43 | 52 |
| Halo, 4 x 1 KiB | 3.9 | 5.7 | 50 | 62 |
| Halo, 4 x 16 KiB | 43 | 66 | 90 | 101 |
| Halo, 4 x 256 KiB | 646 | 768 | 868 | 1,075 |
| Halo, 4 x 4 MiB | 21,600 | 15,700 | 22,800 | 22,600 |
| Allreduce, 8 B | 1.89 | 2.62 | 51 | 67 |
| Allreduce, 1 KiB | 4.2 | 8.2 | 54 | 68 |
| Allreduce, 16 KiB | 22 | 59 | 98 | 174 |
| Allreduce, 256 KiB | 335 | 431 | 544 | 867 |
| Allreduce, 4 MiB | 6,300 | 6,300 | 10,300 | 10,200 |

`respare-bench checkpoint-call` with 16 ranks, at 414a0bd: 27.6 ns (27.4 to 28.5).

## Memory over 1,000 epochs

`memory --ranks 4 --state-size 16MiB --checkpoint-interval 1ms` once hit an external limit in one mode,
and a hang was suspected. Blocking mode saves at every step at that interval: 1,193 epochs took 79 s on a
loaded host. Peak memory by quarter of the epochs was 36.7, 36.8, 36.8 and 37.0 MiB, and in background
mode, over 1,494 epochs, 52.7 MiB in each.

## Other layouts

One job each on an idle Zen 5 host, with one kill; seconds, without the first two epochs.

| Layout | Stall | Save time | Rebuild | Recovery |
|---|---|---|---|---|
| 1,000 x 16 MiB, one per node | 0.18-0.33 | 1.05-1.29 | 0.48 | 0.79 |
| 4,096 x 1 MiB, 128 per node, before the change of niceness | 0.15-0.17 | 0.85-0.95 | 0.91 | 1.46 |
| 8 x 2 GB | 0.10-0.13 | 0.79-0.87 | 0.84 | 0.97 |
| 30 x 16 MiB and 2 x 256 MiB | 0.03 | 0.14-0.18 | 0.04 (a small shard) | 0.10 |

The first two epochs at 2 GB held the ranks for 7.5 and 5.0 s, the [first touch](first-touch.md) of 32 GB.
With 128 ranks per node, the recovery waits for their launch, which is sequential: 1.2 s.
