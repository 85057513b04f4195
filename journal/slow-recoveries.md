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
