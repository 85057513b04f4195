# The slow cases of a recovery

Three questions were open: why a rebuild at k = 64 took up to 2.6 times as long as at k = 16, how long a recovery takes
when the kill falls in a save, and why slices gained nothing on separate machines. All machines are virtual, and most are
Zen 5 with Linux 7.3. Separate machines are connected by user-space tunnels with an MTU of 60,000 and a round trip of 2 to 3 ms.

## The rebuild at k = 64

74 machines of 4 cores ran the ocean model with 64 workers of 128 MiB. Their links carried 19 to 240 MB/s while all sent in a ring, and
63 to 69 at the median. Each row is one job, with one figure per kill. Jobs of equal length had equal digests; there was no
unprotected job, and the first row's digest was compared with nothing. `RESPARE_LOG=respare_transfer=debug` prints the phases.

| Inputs are sent | k | Rebuild, s | Retransmitted packets per rebuild |
|---|---|---|---|
| On all streams at once, as in 3808f4b | 64 | 2.92, 2.58, 2.41, 2.49, 1.99 | not counted |
| | 64 | 1.24, 2.36, 1.16 | 12,900-18,800 |
| | 16 | 1.25, 0.69, 1.09 | 500-660 |
| The same on one lane in place of four | 64 | 1.02, 1.09, 1.29 | 4,900-7,700 |
| By one task in turn, 4 blocks ahead of the own reducer | 64 | 1.05, 1.09, 1.23 | 560-2,100 |
| The same on one lane, 8 blocks ahead | 64 | 1.51, 1.88, 2.68 | 200-4,600 |
| The same with blocks of 64 KiB, 2 ahead | 64 | 2.47, 1.89, 1.83 | 100-310 |
| By a task per stream, in a window of 4 blocks | 64 | 1.01, 1.16, 1.00 | 420-1,900 |
| 8 blocks | 64 | 1.10, 1.15, 1.04 | 200-5,300 |
| | 16 | 0.80, 0.68, 0.61 | 310-950 |
| **16 blocks** | 64 | 0.92, 0.81, 0.91 | 270-7,500 |
| | 16 | 0.67, 0.91, 0.56, 0.68 | 360-1,300 |
| The same while the hypervisor took 41% and 45% of two machines' time | 64 | 2.74, 3.25, 3.54, 1.67 | 3,800-4,800 |
| 32 blocks | 64 | 1.17, 0.78, 0.98 | 6,400-13,000 |

The first lane's connections and the plan took 0.04 to 0.12 s in the first two rows, and the spare's allocation nothing. So neither
round trips nor the spare were the cause. A stream carries 512 KiB at k = 64, which fits in its socket buffer and its initial
congestion window. Each node thus sent its whole shard at once. The handshakes of the other lanes queued behind that for up to 0.68 s, and
lost packets waited for timeouts. With the window of 16, all lanes are connected after 0.22 s.

One lane helps only at this shard size. The single task cannot pass a stream that is in slow start, which I expect to matter with
a smaller MTU. So the window is a semaphore per stream.

**The target of 1.15 is still missed: the medians are 0.91 and 0.68 s, a ratio of 1.35.** A source's tunnel uses 0.44 CPU-seconds
per rebuild at k = 64 and 0.32 at k = 16, and a rebuild waits for the slowest of 65 machines. The disturbed job shows the
second effect: its first connections alone took up to 1.2 s, and its saves were twice as slow too. I did not repeat the old code under that load.

On one host of 8 cores, `data_path` alternated three times on each of two machines. Milliseconds for a rebuild of one worker:

| | Without the window | With it |
|---|---|---|
| 64 x 32 MiB, k = 64 | 344-412 | 197-296 |
| 16 x 128 MiB | 178-233 | 175-202 |
| 15 x 32 MiB and one of 256 MiB, two threads | 117-140 | 114-163 |

The last row is a loss of about 10%, also for an encoding at full speed. An encoding of 16 x 128 MiB took 205-224 ms against 177-230.

## Kills during a save

Eight machines of 8 cores each ran `respare-bench checkpoint-cost --workers 5 --ranks-per-node 1 --kills 7` four times, with two
executables alternating. That is 112 kills per row, with 256 MiB per rank and a rank on every worker's CPU. Every job's digest was
compared with an unprotected job's. The two pairs of rows had different machines.

| Seconds | Median | 99th percentile | Worst | Median after the rebuild |
|---|---|---|---|---|
| 3808f4b | 1.01 | 1.45 | 1.84 | 0.26 |
| 6633e14 | 1.08 | 1.59 | 1.84 | 0.35 |
| 3808f4b | 1.06 | 1.86 | 1.99 | 0.31 |
| With both changes below | 1.06 | 1.64 | 2.24 | 0.32 |

The rebuild takes 0.73 s in all four, and the link needs 0.69. In five traced recoveries, filling 256 MiB took a rank between 0.05 and 0.85 s,
probably because the hypervisor takes free pages back ([first-touch.md](first-touch.md)). That explains most of the tail.

The search of libraries for system calls was the suspect, and was wrong: ranks start after 0.11 s in both releases. There were two other causes.

- **The exchange of process ids connected every pair of ranks**, because Open MPI's `MPI_Iallgather` is linear. With 24 ranks, each had 27
  sockets after a restore, and now has 12 or 13. The exchange is now a bitwise OR by `MPI_Iallreduce`, which follows a tree, and
  the last barrier uses the same tree.
- **`MPI_Init` waited for the rebuild.** To find a wrapper script's temporary names, a rank looks up every path in its environment. One is
  `PWD`, and the lookup of a staged path waits for the output record. A resumed rank now does it on the thread that restores its memory.
  Under `strace`, with a rebuild of 3.5 s, the time after the rebuild fell from 1.35 to 0.22 s. No test covers this overlap.

| 248 ranks of 4 MiB on 62 separate workers | Recovery, s | Rebuild, s |
|---|---|---|
| 3808f4b, three jobs | 0.84-1.07 | 0.22-0.36 |
| 6633e14 | 2.01, 2.08 | 0.54, 0.59 |
| The exchange along a tree | 1.45, 1.50 | 0.60, 0.63 |
| The barrier too | 1.28, 1.28 | 0.45, 0.48 |
| The same with BBR in place of Reno | 1.11-1.35 | 0.33-0.52 |

The second change came after I had returned those machines, so **this layout was not measured with it.** It should hide the rebuild
behind `MPI_Init`. There remain 0.2 s for the duplicate of `MPI_COMM_WORLD`, whose tree opens its connections level by level; 3808f4b opened those of a barrier. I did not
find out why these small rebuilds are slower. In the small layout, the first change alone gained nothing.

## Why slices gain nothing through the tunnels

Twelve machines ran a halo exchange with 10 workers of 4 ranks, 64 MiB per rank, 65% changed, and an interval of 2 s. Their links carried 42 to
242 MB/s. A step took 4.5 to 6.4 ms, of which a rank computed 1.65. The releases alternated, and each digest equalled the unprotected one.
The CPU times are seconds per worker and save, from `/proc`; they include 0.25 s around the save.

| Ranks and agent run on | | Cost per epoch, s | Agent | Tunnel | Softirq on their CPUs | Steal | Mean round trip, ms |
|---|---|---|---|---|---|---|---|
| All 4 cores | 3808f4b | 1.21 | 0.19 | 0.56 | 0.40 | 0.73 | 9.4 |
| | 5f6d317 | 1.12 | 0.41 | 0.54 | 0.29 | 0.73 | 10.7 |
| Cores 0-3 of 8 | 3808f4b | 0.43, 0.72, 0.60 | 0.20 | 0.48 | 0.20 | 0.23 | |
| | 6633e14 | 0.58, 0.63, 0.53 | 0.39 | 0.44 | 0.10 | 0.22 | |
| Cores 4-7 of 8 | 3808f4b | 0.62, 0.65, 0.69 | 0.20 | 0.53 | 0.15 | 0.31 | 5.5 |
| | 5f6d317 | 0.71, 0.71, 0.81 | 0.40 | 0.49 | 0.04 | 0.37 | 6.4 |

Each pair of rows had other machines. Between saves the round trip is 3 ms. I stopped an earlier series on cores 4-7 when the hypervisor doubled the step time.

**The guess explains about 40% of the cost.** The tunnel takes more CPU time than the agent. The virtual network card also interrupts core 3 only, and on two
machines that rank computed 60 to 70% longer during a save. With both elsewhere, the cost falls from 1.1 to 0.7 s.

**The rest is mostly queueing, and slices are 10 to 17% worse there than 3808f4b.** In a job on cores 0-3 that timed its steps, a save made them 4.45 ms longer. The
ranks' computation explains 0.3 ms of that, and 1.1 ms on the slowest rank. A ring runs at the pace of its slowest link, whose mean round trip rose from 3.5 to 12.4 ms; with
3808f4b it rose to 6.7. Three causes are ours:

- The quota aims at 95% of the fastest encoding, which keeps the slowest link full. The tunnels evidently ignore the bulk priority.
- Slices send in bursts with Reno, where 3808f4b had BBR's pacing. A worker retransmits 21 to 24 packets per save, against 1 to 3. I did not separate bursts from Reno.
- Slices double the agent's CPU time, although they take most of the softirq time into the agent's threads.

A lower rate removes the queue but not the cost. At `--max-encoding-rate` 100MB and 50MB, the round trip in a save was 2.9 and 2.4 ms, the agent used 0.60 and 0.66 s, and
the cost was 0.52 and 0.56 s, from only two epochs each and without a reference digest for the second. So I changed nothing. Fewer, full slices at a lower rate are the next thing to try.
The runs with uncoupled ranks were useless: their ranks drift apart, so the step time between epochs is no reference.

## Power losses

5f6d317 ran the same program on 14 machines of 4 cores, with an interval of 0.1 s. Eight machines lost power, each returned as a spare, and the digest equalled the unprotected one.
Six losses aborted an epoch, and one fell 0.4 s into another's rebuild. The four recoveries took 1.6 to 2.1 s from the fencing, of which the rebuild took 1.4 to 1.7.
Three losses needed no rollback.

## The send window on one host

With 16 ranks of 128 MiB on 32 Zen 3 cores (`respare-bench overview`, alternating with 3808f4b, results compared), the
window made the rebuild of two shards take 199, 224 and 210 ms against 193, 154 and 140. Loopback drops no packet, so the window
is now open on one address: 198, 117, 167 and 164 ms against 162, 167, 162 and 101. Those recoveries took 466, 377, 363 and 386 ms
against 386, 405, 391 and 317; after one kill, 471, 406 and 447 ms against 861, 317, 410 and 436. The steady stall is
61-64 ms against 55-59, for a reason that I did not find; the first is 65-70 ms against 115-683.
