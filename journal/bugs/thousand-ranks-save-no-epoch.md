# 1,000 ranks on one host save no epoch

## Found by

Acceptance checks.

## Symptom

No epoch was saved in 120 s. TCP held 2.0 million pages, the threshold of `tcp_mem`, and the kernel dropped segments.

## Cause

Each node has a share of the host's memory for socket buffers, but a stream gets at least 64 KiB, which the kernel
doubles. In stripes of 64 that exceeded the share, and the send window was off on one address.

## Fix

Where the streams' buffers exceed the share, the send window applies on one address too, and is no larger than the
share. On 32 CPUs, one run saved three epochs in 9.6, 4.3 and 2.4 s with a peak of 208,336 pages. Ranks of 64
MB were not run at this scale.

## Cost

Senders wait for their turn in such jobs. Between hosts, a share below 4 MiB per lane shrinks the window.

## Test

Case `thousand-ranks-save-no-epoch`.

## Open

One run on 741c0a3 saved three epochs without an abort, but fenced one node. The cause is not traced, and no fix has been attempted; it may
be K22 or a regression. The case is unchanged, and is listed as a race.
On an idle host, three runs on b104ffe and eight on 6634b3d passed. Of three runs beside other jobs, one rolled back without a fence,
and in one the fence aborted an epoch.

A job of that size outside the case also rolled back on an idle host: its coordinator changed, and a worker paused its
ranks meanwhile (outage-pause-changes-results.md). The listed symptoms are therefore one fence, or one rollback.
That job and one with three kills gave the same digest.

The rollback showed again in 1 of 6 jobs on an idle virtual machine, the one whose CPUs had waited longest for their host
(145 s in all). The event log had a second election of the same coordinator, and the rollback at the same instant. A deposed
leader paused its ranks at once, although nobody could have fenced it yet; [fault-policy.md](../fault-policy.md) has the fix. The
fence did not recur in those jobs, and its cause is still unknown. A lead: a new leader loses the history of the overload monitor.

Beside a load of 150 from other work, a run had three rollbacks, no fence and no epoch. Two changes followed, from reading the code; neither cause was
observed directly.

- A worker that hears no coordinator now only ends [its ranks' lease](../rank-lease.md) at first, which needs no rollback.
- The overload monitor needs three returns, so it misses one starved agent. A control thread can wait for a lock, such as that of the memory map, which a thread
  at niceness 15 holds. Beside 31 ranks and four other busy processes, that thread gets under 1% of its CPU. Where ranks have a lower priority, the leader therefore reads the state
  of a suspect's process, and gives one that is not stopped 15 timeouts. A longer default timeout was rejected, since most other timers are multiples of it.
