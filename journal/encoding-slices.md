# Where and when a background encoding runs

**Problem.** With a rank on every CPU and an allreduce every millisecond, 3808f4b lost 0.87-0.94 s per epoch of
256 MiB per rank, and estimated 0.4 s. The target was 0.3 of that loss. **It was missed: the result is about half.**

Unless stated, figures are seconds per epoch in the scale model (8 workers of 3 ranks, 65% changed, links of 390 MB/s
per CPU through `tbf` with a burst of 512 KB), on virtual machines with 32 Zen 3 vCPUs, one run each. Every table had
its own machine, so compare within a table. One series, and later a blocking job, were discarded because the hypervisor made
the vCPUs wait for 55 to 380 s per run; gang slices then cost 0.98-1.06 s and 3808f4b 1.38 s. The tables of designs and changes skip
the unprotected job: their reference is the step time between epochs, and **their digests were not compared**. All other runs compare them.

## The roofline

| Part | Zen 3 | Why |
|---|---|---|
| Stall | 0.13-0.15 | 24 ranks move 536 MB each, about 100 GB/s: the memory's rate |
| A lane's CPU time | 0.15-0.16 in slices of 1 ms, 0.19-0.21 in slices of 0.2 ms | Each changed byte is sent once and received once |
| Sum | 0.28-0.36 | **0.32-0.41 of 3808f4b's cost, with no amplification at all** |

The 0.6 CPU-seconds per GB that I started from were measured on loopback. Through `veth`, a bridge and `tbf` it is
0.9-1.2. Of the lanes' samples, `sendfile` with its softirq has 29%, `recv` with its acknowledgements 28%, sending
results 11%, checksums 5%, sleeping and polling 4%; coding and the samples without a symbol are most of the rest.

## The designs

Commit 4eb94cd has all of them behind `RESPARE_SLICES`; 4297e6d keeps the first. Each has a lane pinned to every CPU.

| | 1 ms allreduce | 0.3 ms allreduce | 4 ms halo, 30% imbalance | Save at 1 ms |
|---|---|---|---|---|
| 3808f4b | 0.935 | 0.900 | 0.718 | 1.47 |
| **Gang: slices aligned by a clock** | 0.445, 0.445 | 0.448 | 0.354 | 1.0 |
| The same slices at random offsets | 0.445 | 0.533 | 0.341 | 1.0 |
| The rank grants a slice after each wait in MPI | 0.386 | 0.405 | no steady epoch in 20 s | 2.5 |
| The rank grants it when it begins to wait | 0.448 | not run | not run | 2.5 |

Slices from the rank need no timer, and never fall into a collective, which saves 10-13%. But the link's burst limits a
slice, so one slice per step makes the save as slow as the steps. A timer as the fallback for long steps was too coarse
as I built it. A faster fallback would be the gang design again, with a second mechanism in every MPI call. Working
during the wait gained nothing: the last rank to arrive does not wait, and its slice delays all others.

Alignment gains nothing once a step holds a slice or two of every CPU, and 16% at 0.3 ms. Real models synchronize much
more often than they step (ROMS makes 2,140 MPI calls per step), so I kept it. Each worker bounds its offset from one
parity node by eight exchanges, and keeps its own clock if that lies within the bounds.

Commit 1c7aeec with the unchanged benchmark script, alternating: 0.415, 0.456 and 0.603 against 0.872, 0.867 and 0.901; the
hypervisor made the vCPUs wait 112, 0.2 and 15 s in the commands that held those three jobs. On a Zen 5 host, 0.400, 0.413 and 0.670 against
0.955, 0.978 and 0.919. Only two or three epochs counted there, and I did not find out why the third job was slow. Its stall was
0.09-0.11 s against 0.07, which Zen 3 does not show; I did not find that cause either.

## What each change gained

| Change | Cost | Note |
|---|---|---|
| Pinned lanes, 150 us in 700 | 0.92 to 0.64-0.66 | 80 in 500: 0.78; 300 in 1,400: 0.60; 800 in 4,000: 0.70 |
| Parity nodes poll in slices too | 0.76 to 0.66 | A packet no longer wakes a halted vCPU from a worker's CPU |
| A quota of bytes per slice | to 0.54-0.58 | 62 KB in 250 us: above 0.8, all overhead |
| Reno, selected before `connect` | 0.54 to 0.51 | Softirq samples inside ranks fell from 1,489 to 52 |
| Reading only whole blocks | 0.59 to 0.51 | Within the noise in two other pairs |
| A common deadline of 200 us | 0.52 to 0.46-0.47 | Before, each lane's limit followed its own mean |
| Larger quotas: 250, 320, 500 KB | 0.55, 0.57, 0.67 | They exceed the burst, and one CPU per node drains the queue from a timer |
| Links ten times as fast, 1 ms in 4 | 0.36 | What long slices would give where the device transmits by itself |

What remains above the roofline: about 1,150 slices take 270 us each from the program, of which a lane works 180. The
rest is the timer and two context switches in a virtual machine, the operation that overruns the deadline, and the
slowest lane being 20% slower than the mean.

## Where the rest goes, and eleven more variants

Commit 28152a3 selects settings by epoch, so one job compares them on the same host in the same minute. That matters:
one setting varies by 15% between epochs, and the same code cost 0.31 to 0.40 s on the Zen 5 host on different days.
The figures are milliseconds lost after the stall, medians of 3 to 7 epochs. These jobs had no unprotected reference, and
**their digests were compared only between jobs of equal length**.

On Zen 5 a lane works for 100-130 ms, of which the kernel has 75%: `sendfile` 34%, `recv` 21%, sending results 11%, and
the context switches 8%. The mean rank loses 120-130 ms, and the slowest rank of each step 195-220. The operations have long
tails, because three lanes share one queueing discipline and one CPU then transmits for the others:

| Operation | Per epoch | Median, 90th, 99th percentile in us |
|---|---|---|
| Sending a full packet | 3,000 | 17, 36, 79 |
| Sending the short last packet of a block | 760 | 12, 29, 70 |
| Reading a block | 660 | 35, 54, 148 |
| Verifying and coding a segment | 2,340 | 6, 10, 18 |

With 24 lanes, nearly every slice has one such tail, so no deadline bounds it.

| Variant | Zen 5, against its job's reference | Zen 3, median of six jobs |
|---|---|---|
| The pacer's duration (the reference on Zen 3) | 216 against 213 | 302 |
| **Full slices unless the link is slower** (kept; the other rows include it) | | **290**, lower in all six |
| A common deadline of 135 us; with reads of one segment | 276; 338, against 233 (separate jobs) | |
| Blocks of 8 segments, for fewer short packets | 254 against 228 | |
| Never exceeding the quota | 260 against 228 | |
| Periods of 600 us; of 550 us with 150 KB | 230; 234, against 228 | |
| Sending the results while the next block is reduced | 235 against 228 | |
| The same with a quota of coding per slice | 227 against 228 | |
| Odd lanes reduce before they send | 235 against 213 | |
| All lanes reduce first, with that quota | 206 against 213; 225 against 246 | 288, lower in four |
| The same, with overlapped results | 228 against 246 | 327 |
| Sends spread through the slice; with 225 KB in 800 us | 233; 279, against 213 | |
| 250 KB or 375 KB per slice, spread | 338; 418, against 233 (separate jobs) | |

I expected equal slices to remove most of the gap between the mean and the slowest rank. They do not, and only the
pacer's fix gained on both hosts. **So this data path's limit is above the target.** On Zen 3 the stall and the lanes' CPU
time alone are 0.28-0.30 s, or 0.30-0.35 of 3808f4b's cost. Uncoupled ranks, which have no amplification, lose 0.30-0.34 s. The coupled
figure is 0.405, 0.464 and 0.424 against 1.039, 0.798 and 0.950, with the unchanged benchmark script and the digests compared.

## Wrong guesses

- **Switching an open connection from BBR to Reno ends its pacing.** It does not: `tcp_pace_kick` stayed in the profile.
  I lost three series to that. The older finding that Reno is slower ([data-path-tuning.md](data-path-tuning.md)) may
  have the same cause; I did not repeat it, and loopback keeps the host's algorithm.
- **Long slices amortize the wake-up.** Only on a link that takes their burst.
- **An adaptive time limit is enough.** On a slow host it grew to its bound on some lane in every slice: 0.70-0.75.
  It now only shortens the slices of fast CPUs. That benefit is reasoned, not measured.
- **Slices would help on separate machines.** On 12 machines of 4 cores, whose tunnels carried 50-237 MB/s (`halo`,
  40 x 64 MiB), 3808f4b cost 1.02, 0.90 and 0.93 s, and slices 1.00, 1.01 and 1.00. Limits of 100, 60 and 30 MB/s gave 1.39,
  1.46 and 1.74, so I ruled out queueing. [A later profile](slow-recoveries.md) found both that and the tunnel's CPU time.

## Computed, not built

- **Workers send straight to the parity nodes.** They would neither receive nor code, which would meet the target in the
  scale model, at k = 8. At k = 64 the save would take 107 s, which loses 1% of goodput to gain 0.5%.
- **A keyed hash in place of the comparison** saves 17% of the stall's traffic, 5% of the cost. An epoch would then no
  longer read the saved bytes, and the scrub below would have to return.
- **Encoding during the stall**, when the CPUs wait for memory and the link is idle, could hide a quarter of the
  encoding. The plan needs every change before it starts, so that is a redesign.
- **Snapshots on the rank's NUMA node.** No machine here has two.

## The estimate

The slowdown was measured from checkpoint calls, which an unmodified program does not make. It is now measured from
sends and collectives. Estimate against measured cost: 0.43/0.42, 0.47/0.46, 0.47/0.60 (a disturbed host), 0.27/0.27 at 20%
changed, 0.60/0.60 at 100%, and 0.95-0.99/1.00 on separate machines, where 3808f4b said 0.10. A program that neither sends
nor calls a collective gets 1.5 times the CPU time, which was 16-57% too high.

## The scrub

Found by reading: every 60 s each node verified its whole shard on one thread. At 64 GB that takes one rank's CPU for
about 5 s, and the other ranks wait: several times the cost of all checkpoints. An epoch compares or replaces every
saved byte anyway, so the scrub's timer now restarts at each commit, and its default is 30 minutes.

## Failures

On 13 machines, four workers lost power during saves, the last two 0.45 s apart. The digest equalled the
unprotected one, and the recoveries took 2.0, 1.9 and 2.9 s. In the scale model, 20 kills during saves took 1.25 s at the
median and 1.34 s at worst: 0.74 s of rebuild at the link's rate, and 0.49 s to restore. The same run of 3808f4b exceeded
my limit of 130 s, which the new one met by 2 s, so there is no comparison.

## Real models

The first run times over `mpiexec` averaged 1.12 for MOM6 and 1.04 for ROMS, where 1.01 is the target, and
checkpoints explain one point. In profiles of 7 s, the model's own code had 65-70% of the samples under respare and 54-67% under
`mpiexec`; the rest is waiting under both, with `sched_yield` in respare's loop. So the profile attributes nothing. Six
alternating jobs of 20 s with one epoch were between 2% faster and 16% slower than `mpiexec`. ROMS was slower than with 3808f4b on three of four machines,
by 2-16%, and by 2.5% with 24 ranks on a quiet host (two jobs each). The new entry barriers of rooted collectives were a suspect.
[cost-between-epochs.md](cost-between-epochs.md) has a method without the drift, and the causes.
