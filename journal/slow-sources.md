# Rebuilds beside a slow source

**Problem.** On 64 machines, a rebuild took 91 s in place of 25, because one source sent at 62 MB/s. The stripe had 65 sources, and needs 64.

**Chosen: the destination finds the source, and the log plans again** (`slow_source.rs`, `Entry::ReplaceSource`). The probes of
[the pacer](pacing.md#replaced-durations-from-earlier-epochs) ask each source for its acknowledged bytes every 40 ms. All rates soon equal
the slowest, but the others stay a window ahead of it. A source is dropped if it has been the last by 4 blocks per lane for long
enough, at under half of the median source's best rate, and if a new attempt would end sooner. That best rate is from the start of
the rebuild or from the last save. Each unused shard allows one such restart, and none follows a failed attempt, so the
rotation through the parity rows still finds a wrong one.

| Option | Result |
|---|---|
| Choose by the rates of the last save | Not built. A save runs at half of the slowest link, so it ranks no others, and a link can become slow at any time. The search costs under a second. |
| Keep the segments that the first attempt has rebuilt | Not built. It would save that second's third, and needs a plan that spans attempts. |
| Give a slow node less to reduce | Not built. It still sends its whole shard, so this helps only if its link is slow in one direction. |
| A lag of 2 blocks for 200 ms, at under 0.6 of the rate | It dropped a healthy source during a retransmission timeout. The time is now 4% of a new attempt's, or the share that a restart loses. That still dropped one with a queue of 10 ms, so a source that has been fast in this transfer gets 2 s. |

`measure_stripe.py --slow-factor 3`, alternating with ab02e507: the rebuild took 1.57, 1.41 and 1.36 times the links' 5.1 s, against 3.64, 4.15 and 3.83.
In one traced job the search took 0.87 s, which is 0.17 of that time.

## Shallow queues

`data_path rebuild` with 32 workers of 36 MB, 4 lanes and links of 8 MB/s, over the links' time. One run each, on a busy host.

| Variant | Queue of 10 ms | 100 ms |
|---|---|---|
| Results in turn, blocks of one segment | 1.72 | 1.41 |
| With a least retransmission timeout of 5 ms | 1.70 | |
| With a window of 3 blocks; of 64 | 1.78; 1.97 | |
| With one lane, which shortens the pipeline's fill from a quarter to a 17th | 2.58 | 1.50 |
| An encoding in slices at 0.91 of the link, of which the fill explains 1.35 | 1.52 | 1.37 |

With 72 MB at 12 MB/s, blocks of one segment took 1.62 and 1.33 where blocks of four took 1.80 and 1.49, so a small transfer at full speed has them.
`measure_stripe.py` with 32 workers and a queue of 10 ms gave 1.93, 1.94 and 1.83. **The target of 1.3 is missed.** The last row suggests the next
step: a rebuild in slices at 0.9 of a known link rate.
