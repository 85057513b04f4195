# Incremental epochs

Release 0.1 copied, sent and stored all of the state in every epoch, and its data path was at the host's
limit. ROMS and MITgcm change a sixth to a half of their images between cuts.

All times below are from a host with a load of 100 on 32 cores. They are not reportable; only ratios
within one row mean anything. Bytes and memory are exact.

## Finding changes

| Option | Result |
|---|---|
| Page tracking (soft-dirty, write protection) | Not built: it misses DMA writes. |
| Checksums only | Half of the CPU time of the comparison when nothing changed (70 against 164 ms per GiB), but wrong. XXH3 is not collision resistant: two words that cancel its secret can be exchanged without effect. The test `change_with_a_colliding_checksum_is_encoded` has such a pair. |
| Comparison with the saved bytes (chosen) | Two reads cost as much as a read and a streaming store, so the stall is about the same for every changed fraction: 0.13 to 0.16 of a full encoding's CPU time in all rows below. |

I expected the sharing to shorten the stall. It saves memory, and the data plane's own comparison, but no
time in the copy. The rank still checksums the live bytes of an unchanged segment, so a corrupt saved
segment never gets a valid checksum. The data plane compares whatever does not share a slot: live memory in
blocking mode, restart files, and a snapshot in a new store.

## Deltas or re-encoding

`data_path incremental --workers 16 --shard-size 64MiB`, k = 16, m = 2, CPU time relative to a full
encoding of the same shards, which sends 1.063 S:

| Changed | Same segments on all workers: re-encoded | Other segments on each worker: mostly deltas |
|---|---|---|
| 100% | 1.063 S, 0.89 (the same work) | |
| 65% | 0.701 S, 0.64 | 0.736 S, 0.97 |
| 20% | 0.229 S, 0.26 | 0.292 S, 0.38 |
| 0% | 0.000 S, 0.05 | |

In the right column some worker changes nearly every index, so re-encoding alone is the full encoding. Deltas never
send more than re-encoding, except for a segment that becomes zeros, but cost about 1.4 times the CPU per
byte: a second read, two more checksums, and a copy in place of `sendfile`. A choice per epoch was the plan.
Every participant has all change lists anyway, so the choice is per index, which is at least as good:
a delta if at most 3/4 of the nonzero workers changed. With 11/16 the bound of (1.1 f + m/k) S would fail at
f = 0.75. With 3/4, an epoch of only such deltas can take slightly more CPU time than a full one on loopback.
A changed length is always re-encoded, which keeps padding out of the deltas.

The base is agreed in the data plane, by digests, and not in the log: a shard can be lost at any moment.
It costs one round trip. A parity node verifies each retained segment in every epoch, because a scrub is
cancelled by each epoch and an unchanged segment is no longer rewritten.

## Stable indexes

An image is its touched pages, so one new page moved all later ones; likewise one new segment of the first
rank moved all other ranks. Padding needs gaps in the layout and exceeds the 4 MiB that an image may add.
`update_placement` serves both levels without gaps: items keep their offsets, new items fill the vacated
offsets, and the last items fill the rest. The order is in the image's trailer and in the shard's manifest.

## Worker memory

| Option | Why not |
|---|---|
| A buffer of changes, merged at the commit | A second copy of f S, and the saved epoch would be mutable. |
| Two banks, with holes punched in the unused one | Splits huge pages, and touches new pages whenever the changed set moves. |
| Slots with reference counts in one sparse memfd (chosen) | |

Snapshots, aborted epochs and loans to ranks all hold references, so no rule about their order is needed.
The allocation follows the largest of the last 16 changes. If more changes, the rank faults pages in.

`respare-bench memory`, 4 ranks of `unmodified --state-size 16MiB --constant-size 48MiB` (S = 65.2 MiB,
f = 0.252, k = 4): 160.3 MiB in each quarter of 301 epochs, against 75.7 MiB unprotected, so 2.30 S.
The peak is 208.8 MiB (3.04 S) before the second epoch, when f is unknown. Without that allocation the
second stall would include the first touch, with small pages. The budget must allow for 3 S anyway, since f can rise to 1.

Parity nodes do not share: they copy retained segments while verifying them. Their 2 S is less than any worker needs.

## Real models

4 ranks, k = 4, m = 1, three kills each, results equal to a plain run. A full epoch sends 1.0 S.

| Model | Image per rank | Changed: least, median, most | Sent by the busiest node, median |
|---|---|---|---|
| ROMS | 95 MB | 0.02, 0.27, 0.44 | 0.30 S |
| MITgcm | 37 MB | 0.02, 0.17, 0.31 | 0.17 S |

## Wide stripes

64 workers on loopback, CPU time at k = 64 relative to k = 16: 1.7 (encoding) and 1.9 to 2.3 (rebuild) with
16 MiB shards, and 1.3 to 1.45 with 128 MiB. With 16 MiB each of the 4,160 streams carries only four segments,
so its opening and closing dominate.

With 128 MiB the cause was the socket buffer: 8 MiB / 64 is half of a block, so every block took several
wakeups. With at least two blocks per stream, an encoding at k = 64 took 6.3 and 6.6 s of CPU time in two
rounds, against 9.9 and 8.8 s before, and 7.5 and 6.7 s at k = 16. Separate machines are not measured.
