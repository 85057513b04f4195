# Measuring process images

[The manual](../docs/performance.md) has the medians and the commands. This file has the runs and the misses.

## Release 0.1 against images, 16 x 256 MiB

343519b and 00fef4b alternated on an idle 32-core host. Milliseconds, per job.

| | 0.1 | Image | Image, 65% changes |
|---|---|---|---|
| Stall | 83.9, 83.1, 81.0 | 92.9, 99.6, 96.0 | 95.1, 95.3, 101.3 |
| Stall, first epoch | 1,060, 105, 104 | 184, 191, 185 | 197, 191, 197 |
| Save time | 464, 436, 496 | 424, 477, 478 | 344, 358, 366 |
| Cost | 168, 105, 205 | 250, 342, 197 | 132, 131, 144 |
| The runtime's estimate of it | 368, 317, 369 | 339, 378, 348 | 252, 287, 268 |
| Recovery, 1 kill | 383, 335, 350 | 522, 522, 531 | 511, 508, 515 |

The cost comes from 5 to 7 epochs and is noisy. At 65% it is 0.79 of 0.1's, and 0.73 by the estimate; T17 asks
for 0.6 with ROMS and MITgcm, which were not timed. The stall does not fall with the changed fraction, because
the exact comparison reads every byte. An image's recovery is 170 ms longer than 0.1's for a program without
initialization; that difference was not profiled on this host.

SCR ran once, on a second host at 2af6f17: blocked 3.21, 3.15, 3.34 and 3.43 s, restarts 4.35, 3.28 and 3.79 s. That is
over twice its earlier figure, for an unknown reason, so the ratio of 58 to the stall flatters respare. Against the earlier
1.44 s it is 25. The recoveries there took 1.80 s and 0.34 s; the first spent 1.49 s in its restore, probably on first touch.
T13 (a sixth of SCR's restart) is thus missed by the first and met by the second. With 60 s of initialization, one job
on that host, which ran tests meanwhile, recovered in 1.65, 0.34 and 0.42 s. Release 0.1 was not run with 60 s; the hour below has 30 s.

## Touching a spare's pages during the rebuild

A restored process faults in its pages while it waits for its shard. On 8 cores with 4 x 256 MiB, the time after the
rebuild fell only from 155 to 144 ms, since one thread's copy dominated. The copy now uses the rank's CPUs; that step was
not timed alone.

## DMTCP

Three rounds alternated on 8 cores at 4 x 256 MiB, before incremental epochs. DMTCP stalled for 1.68, 3.24 and 1.28 s, then
0.96, 1.10 and 1.08 s, and restarted in 1.69 and 1.73 s. Its third round hung. respare stalled for 74 and 77 ms, and recovered in 1.35 and
0.63 s, then 1.66 and 0.63 s. T16's stall is met; its recovery is met only after the first. Debian's MPICH crashed under DMTCP.
MANA was not tried.

## Wrappers

T14's 50 ns hold for `Comm_rank`, `Wtime` and `Type_size`, but not for communication, which adds 46 to 136 ns. Switching the
thread pointer to the lower half and back takes 31 ns. The share of a real program's time was not measured apart.

## The hour (9efe266, before incremental epochs)

| Program | Plain | Protected | Epochs | Median stall, save, estimated cost | Output |
|---|---|---|---|---|---|
| LAMMPS | 3,630.8 s | 3,747.0 s | 465 | 16, 150, 101 ms | The dump is identical; the log differs, where the stdout differs in its timings |
| The example | 3,525.6 s | 3,735.0 s | 176 | 45, 900, 645 ms | Identical |
| The example, registered, 0.1 | 3,905.5 s | 4,848.2 s | 207 | 34, 893, 667 ms | Identical |
| ROMS | 112,120 steps | 100,908 steps | 273 | 35, 522, 459 ms | Stopped unfinished; not compared |

LAMMPS meets T20's 95%. The example and ROMS miss it. The example loses 0.29 of what 0.1 loses, on another machine.
ROMS's checkpoints explain about 2.7 of its 10 points, and recomputation
of half an interval per kill about 3; the rest is unexplained. The two halves of a host were not checked for equal speed.

## Stripe width

Steady saves took 1.54, 1.42, 1.38, 1.09, 1.65 and 1.50 s at k = 64, and 1.71, 1.40, 1.21, 1.26, 1.10 and 1.45 s at k = 16: a ratio of 1.10.
Rebuilds took 2.62, 2.42, 1.32 and 1.25 s against 0.98, 0.98, 0.88 and 1.11 s, which misses T21's 1.15. A guess, not profiled: a wide
stripe more often contains one of the slow links. The first epoch, and the first after each recovery, stalled for 0.75 s, probably on first touch.

## Fault runs

`respare-soak --mpi-workload --drains` ran 1,008 jobs on 72 machines, and 1,008 more at 2af6f17 on 28, with Open MPI 4 and
MPICH 4. None failed. At 2af6f17, ROMS, MITgcm, LAMMPS, an mpi4py program, GROMACS, miniWeather, CloverLeaf and Quantum ESPRESSO each
gave the output of plain `mpiexec` after 10 kills.
On 26 machines, `lmp` with 40 ranks gave the results of plain `mpiexec` after a power loss, a pause of 30 s, a partition and
a double power loss. The reference of the 1,024 ranks was a protected run without failures. The partition of that job outlasted
it, so the isolated agent ended with status 3.
