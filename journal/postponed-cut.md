# Postponing the cut during a large write

## Problem

A seal copies what was written to open files while the ranks wait, and only links a closed file. A restart that takes longer than the
interval was therefore copied in part at every epoch, and a job's last restart could miss its time limit. The output benchmark showed it at 1/100 of
the production times: 16 ranks write 839 MB in 12 s, to a file system of 70 MB/s, with an interval of 3.24 s.

## Design

`CutPostponer` in the coordinator decides, so the simulator runs it (`--focus large-writes`). It has no timer on the workers.

1. When the interval's epoch is due, the leader sends a probe. A job whose ranks use no file gets none.
2. Each worker answers with the distinct bytes written to its open working copies since the last seal, from the ranks' write logs, and with
   the growth of their lengths. That costs no request to the file server. Below 32 MiB in all, the epoch opens.
3. It also opens if the previous seal has shown that so many bytes are copied quickly.
4. Otherwise the leader probes for one window, and then has each writer write and sync a quarter of that window's growth, at most 16 MiB.
   The epoch waits while the copy would be long at that rate, and the files grow at a quarter of it.
5. It opens at the first probe that finds few bytes unsealed, which follows a close within a fifth of a window, or after a window without that growth.

| Constant | Reason |
|---|---|
| A long copy takes a sixteenth of the interval, 0.5 to 5 s | 5 s is about one checkpoint's cost in the production case. A fixed 5 s would copy 40% of the benchmark's restart. |
| A window lasts a sixteenth of the wait, if that is longer | Ending a wait by mistake costs a copy of all that was written; prolonging it by 6% costs little. |
| The bound is a quarter of the time between failures, or 45 minutes | A failure during the wait repeats all of it. |
| A write that outlasts the bound postpones nothing more until it ends | A file that is never closed gains nothing. |
| The test is repeated whenever the wait has quadrupled | One stall of the file system must not postpone a slow history for 45 minutes. |

## Options that were rejected

- **The rate of earlier seals.** A job with only restarts never copies, so it has no measurement. A low default postpones a fast history on a fast file system up to the
  bound, and a high one copies the first restart. Earlier seals now only let an epoch open sooner.
- **A rate that each worker measures once.** An idle client has 2 GB/s, and its share during a restart of 128 nodes is 55 MB/s, so no restart would count as large.
- **Continuous sampling.** It wakes every node, which a coupled program pays for, and its samples are older at the decision.
- **`wchar` of `/proc/PID/io`.** It includes MPI's writes to sockets.
- **Aborting an epoch that has no cut yet.** The probe directly precedes the opening, so only what is written until the next MPI call could be saved.
- **Postponing the retry of an aborted epoch.** The simulator's promise of a prompt retry failed in 16 of 1,500 schedules. The retry now never waits.

## Wrong guesses

- The sum of the workers' test rates overstated a file system that serves its queue in order, and ended the wait after 1.3 s. The rate is now all bytes over the slowest time.
- The answer to a test has a sample from before the test. Timing the window by its arrival found no growth, and ended the wait after 5.4 s.

## Gain of this change alone

One run each on a loaded host, with the checksum reads of ab02e507 still in place:

| Restart | Time to write it; `mpiexec` takes 12.0 s | Bytes written, MB | Job, s; `mpiexec` takes 27 |
|---|---|---|---|
| One file per rank, ab02e507 | 22.1 | 1,242 | 83 |
| postponed | 12.5 | 961 | 65 |
| One shared file, ab02e507 | 37.2 | 1,077 | 155 |
| postponed | 12.8 | 861 | 106 |

What remains of the job's time is the reading of the closed restart. Once large files are published without a read, and with the limits of the replay, one run each gives:

| Restart | Job over `mpiexec`'s | Bytes written; read, over the restart's | From the close until it is saved |
|---|---|---|---|
| One file per rank | 1.08 (ab02e507: 3.0) | 1.02; 0 | 0.6 s |
| One shared file | 1.21 (5.5) | 1.04; 0.03 | 1.05 s |
| No output, as long as those | 1.24 | | |

The load of the host was 100 to 200 and changed between these runs. A job that ends with its restart has it saved 14.2 s after the restart's start.

## `respare plan`

It adds the postponed segment, the copy of the new history at each seal, and that of the whole history at a recovery to Daly's formula. A simulation of epochs and failures agrees within 10%
of the loss. One comparison with the benchmark, with 157 MB of open history and one kill, was inconclusive: `plan` gave a loss of 20%, and the runs 12% of the wall time and 25% of the loop.
Their seals took 1.7 s instead of 0.5 s, with patches that were too small to be shared among the workers. In a second one, with one file of 184 MB, `plan` gave 19.4% and the runs 15.5%, with seals of
0.8 s instead of 0.55 s. Each is one run on a loaded host.

The model shows a cost of the bound: one node needs 68 minutes for a restart of the whole production state, and the copy after 45 minutes then costs 24% of the goodput.

## Not covered

One `write` call that overwrites gigabytes shows no progress until it returns. A write through a mapping shows none at all. The epoch then opens as before.
