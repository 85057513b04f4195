# The limits of a replay, and the cost of a file call

## Problem

One node [replays the versions](publishing-versions.md) of all ranks, and the next epoch waits for it. The limit assumed 2,000 steps per second. On the output
benchmark's file system, with 1 ms of latency, a step takes about 10 ms. 32 logs and a status file, 200 kB in all, then made the epochs 4.3, 9.2 and 15.1 s
apart, with an interval of 3 s. Separately, a version that was too large to keep was dropped, and the markers after it appeared before the file.

## The limit

A worker with 32 or more events times three replacements of a marker at the seal. Four times the fastest is its estimate of a step, and goes into its plan. The
least estimate of all plans decides, so every successor derives the same steps. A plan without that field is replayed by the rules of ab02e507.

| The replay would take over | It then drops |
|---|---|
| 1 s and a tenth of the epoch | The versions of open logs that no close follows. A log is a file whose versions add under 64 KiB on average, so history records keep their order. |
| 2 s and half of the epoch | All earlier versions, as it did beyond the fixed limit. The epochs thus shrink instead of growing. |

| Option | Why not |
|---|---|
| The publisher's mean time per step in earlier epochs | The first epoch with output has none, and was the 9.2 s above. One pause of the publisher would cost the next epoch its order. |
| The time of a ticket, which is free | It misses a file system whose renames are slow. |
| A tenth of the epoch without a least time | With an interval of 100 ms, a disk that keeps up easily would lose the order. |
| Delaying the program's calls while a publication lags | It keeps the whole order, but a program that outruns one node's replay would run at that node's speed. |

## Dropped versions

The complete file now takes the place of its first dropped version with new data, so that everything later follows it. Files under 1 MiB are exempt, because a pointer that is
overwritten in place must not appear early. With that, no new file of over 16 MiB needs a copy to be shown half-written. That copy had added 15% to the bytes of a restart of 16 files.

A pointer can then name a restart that is complete but later than the one that it meant. Skipping the pointer's versions until the file's true position was rejected: a running mean that
is overwritten throughout the epoch would hold back every pointer, while the old restarts that those name are removed or replaced.

If the epoch's cut falls into an overwrite, the file's last content is itself torn, and it appears before the earlier pointers. The [postponed cut](postponed-cut.md) makes that rare.

## Write reports

Each report of a first write appended to one file of all workers. Each worker now has its own, whose length is the last ticket with a write, and which it changes once per ticket.
The other workers read those files only when a scratch file is rewritten with nothing else in between.

## Gain

`logs_and_status`, one run each on a loaded host, with the postponed cut in both:

| | Seconds between saved epochs | From the last step to the exit | Requests per step |
|---|---|---|---|
| Before, 60 steps | 4.3, 9.2, 15.1 | 18.5 s | 493 |
| After, 150 steps | 4.0 to 4.7 | 1.8 s | 141 |

The gaps include 0.45 s for the save, and up to a step for the cut.

## What stands in the way of cheaper calls

Not measured yet.

A small file's life still costs about 100 requests. A trace of 320 files shows no dominant one: 50 kinds, of which none has 4%. Eight kinds of markers per name are each looked up,
created or removed. The remedy is one record per name, which is a change of staging's design.
