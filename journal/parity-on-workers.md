# Parity on the workers

## Problem

Once the spares were used, each failure took a parity node and lowered the stripe's tolerance for good. A job needed enough
idle spares to make that rare: 4 parity nodes and 3 spares for 128 workers, or 5.2% of the node-hours, which is more than all
checkpoints and failures together. A stripe without parity nodes also lost the job while another stripe still had some.

## Decision

A parity row without a node is held by the workers. With d such rows, the first workers form P groups of d. Codeword c has
its d rows on group c, and one slice of each of the other k - d shards. Every member thus has exactly one symbol of every
codeword, and any k - d members determine the rest.

- **The layout belongs to an epoch.** The entry that sets the cut chooses it, and the commit makes it the saved one. The parity
  moves to the workers, and back, by an ordinary epoch, which opens at once if it restores a row. No saved epoch is ever re-encoded.
- **A codeword is an ordinary transfer.** A slice is a view of every n-th segment, presented as a shard. Encoding, incremental
  epochs, pacing, rebuilds and their checksums are unchanged. The protocol still sees one transfer and one loss per node.
- **A worker's slot always has a holder.** A lost worker that no node can replace stays a member, and the job waits as for unreachable
  nodes. Each node that joins rebuilds one of them.
- **Any stripe's parity node can replace a worker,** once that worker's stripe has none.

A worker holds 2 S / (P - 1) more, for the saved and the new epoch. P is about S / 64 MiB, from 8 up to k / d, and more if
the memory is short. For 64 GB and k = 64 that is 3.2% of S with one row and 6.5% with two.

## Options

Only the chosen one was built.

| Option | Finding |
|---|---|
| Pieces on another stripe's workers | One node then counts as a failure of two stripes, and the cheapest layout has one stripe. |
| Encode each homeless shard again, over the workers | It needs no new epoch, and could also hold a lost worker's shard during a wait. But a rebuild decodes two levels, and a worker is two sources of one transfer. |
| Rotate the holder by segment index, as RAID 6 does | The same code in one transfer instead of P. The plan, the reducer and the destination would all need a matrix per index. |
| Contiguous slices | Every boundary moves when the shard grows, and the next epoch is sent in full. |
| Vacant worker slots during a wait | About 20 decisions index the workers by position, and each would need a case for a gap. |

## Results

`plan`, for 128 workers, a failure every 3 hours, 5% of them in pairs, 60 hours, and replacements after an hour. These are projections.

| Layout | Extra nodes | Runs lost before | Now | Goodput per node-hour now |
|---|---|---|---|---|
| 2 stripes, m = 2, 3 spares | 7 | 1 in 1,600 | 1 in 700,000 | 92.4% |
| 2 stripes, m = 2, no spare | 4 | 1 in 4 | 1 in 16,000 | 94.4% |
| 1 stripe, m = 2, 1 spare | 3 | | 1 in 190 | 94.8% |
| 1 stripe, m = 3, no spare | 3 | | 1 in 2,200 | 95.0% |

They leave out the cost between checkpoints, which was about 1.5% for ROMS.

## Wrong guesses

- Three extra nodes seemed to mean m = 2 and one spare. A pair and one more failure within a repair already lose about 1 run in 1,000.
  A third parity node costs the same as the spare, and replaces a worker just as well.
- The job first waited until all missing workers could be replaced together. A node that had joined then restored no redundancy.
- The wait first ended with the next failed request. The oldest request fails first, possibly a moment after the wait has started.
- A stripe first took another's parity node as soon as its own worker had exited. If m nodes of the other stripe had died in the same moment,
  that made m + 1. The simulation of `plan` showed it for failures of 3 nodes. Such a fence now waits for the failure timeout.

## Not built

- While the job waits, the shards of the missing workers exist only as parity. Each of them counts as one of the stripe's m failures.
- A live worker that reports a fault of its own, when no node is left, ends the job instead of waiting.
- No transfer with pieces was measured on separate machines.
