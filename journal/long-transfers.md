# Transfers that last long

## Problem

On 70 separate machines, a stripe of 64 workers with 4 to 6 GB each needed 20 to 80 s per save, which is 10 to 40 failure
timeouts. Every earlier test had transfers of at most a few timeouts, and the simulator's took at most two.

| Fault | How often |
|---|---|
| The first save was discarded as it completed, after 74 and 82 s | 2 of 2 jobs |
| A finished program waited 24 s for its running save | every time |
| A healthy node was fenced for a "broken link", 7 to 9 s into a save | 3 of 10 saves |

## The simulator's links

`--focus long-transfers` gives each host a link with a third to all of the fastest rate, and shards that take 5 to 300 failure
timeouts. A transfer advances at its slowest participant's rate. Two checks are new: no deadline expires within 8 timeouts of
moving payload, and the final epoch opens within 10 timeouts of the last rank's exit.

| Code | Of 120 schedules: missed deadlines | Late final epochs |
|---|---|---|
| ab02e507 | 37 | 5 more, among those that got so far |
| With the two fixes below | 0 | 0 |

## The discarded save

The deadline is 15 timeouts plus the shard's size over 10 MB/s. Before the first commit, the size came only from workers that
were still encoding. The workers acknowledge before the parity nodes do, so the deadline fell to 15 timeouts in that moment.
An acknowledgement has the size too, and now counts.

## The finished program

Once all ranks have exited, a periodic epoch only delays the final one, which holds all output since the saved epoch. So it is
aborted, if its cut is half a failure timeout old; a shorter save ends as before. The price is that a node's failure between the
abort and the final commit rolls back one epoch further. The epoch is kept if a rank has failed, or if the ranks have ended by a
SIGTERM that may be one node's, since a rollback then follows.
