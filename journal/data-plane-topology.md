# Topology of the data plane

**Problem.** k workers hold S bytes each, and r nodes need linear combinations of them. Each
destination must receive S, so S / link rate is the lower bound. The peers send 2 S to 15 S per rank.

All figures: a quiet 32-core AMD EPYC virtual machine, k = 16, m = 2, one thread per node, random data,
milliseconds as median (range) of 3 or 5 runs. Every result was compared byte for byte. Limited links
are network namespaces on a bridge, with `tbf` in both directions. Command:
`data_path encode rebuild topologies [--link-rate R] [--slow-link-rate R] [--first-shard-size S]`
(`crates/node/transfer/examples/data_path`, which also holds the two losing designs).

## Options

| Case | S / slowest rate | Reduce-scatter | Chain | Funnel |
|---|---|---|---|---|
| 16 x 64 MiB, 250 MB/s | 268 | 340 (333-347) | 564 (560-571) | 4,330 (4,330-4,332) |
| The same, one link at 62.5 MB/s | 1,074 | 1,171 (1,164-1,240) | 2,401 (2,361-2,440) | 4,332 (4,330-4,332) |
| 1 x 256 MiB and 15 x 16 MiB, 250 MB/s | 1,074 | 1,129 (1,129-1,130) | 2,181 (2,179-2,191) | 3,104 (3,104-3,107) |
| 16 x 256 MiB, loopback | | 186 (182-199) | 668 (646-707) | 2,723 (2,598-3,142) |
| CPU time of that row | | 2,962 | 8,406 | 5,945 |
| 1 x 512 MiB and 15 x 32 MiB, loopback | | 212 (204-229) | 628 (532-737) | 585 (579-623) |

The chain was given its best order (shortest shard first). On loopback the comparison is not even:
the chain and the funnel use blocking sockets without the tuning of
[data-path-tuning.md](data-path-tuning.md), which is worth a third. On limited links that does not matter.

Rebuilds by the reduce-scatter in the first three cases: 312, 1,111 and 1,120 ms for one shard, and
338, 1,112 and 1,111 ms for two.

**Choice: the reduce-scatter.** It wins every case, and its inputs are unmodified shard pages, which
`sendfile` can send. A chain sends computed bytes at every hop, so it must copy them.

## Choosing reducers

Round robin is right only for equal shards. Where one shard is far longer, its holder would reduce
1/k of its own tail and send r results instead of one segment. The plan therefore assigns each chunk
greedily to the source whose (sent² + received²) grows least. A plain minimum of the busiest link was
rejected on paper: for r = 1 it routes a lone tail through a third node, which costs CPU time and gains
nothing. Measured, the busiest node sends 1.063 S with equal shards and 1.000 S with one 16 times longer.

The plan knows bytes, not link rates. A slow link still carries 1.06 S; the bound is S.

## What limits small shards

At 64 MiB the first row is 1.26 x S / rate. The bytes explain 1.07. The rest is the pipeline: a
destination is idle until the reducers have their first block (15 x 256 KiB, 16 ms), and the sources are
idle while the last blocks drain. That time does not grow with S.

## Protocol decisions

- **No framing of data.** Both ends derive a stream's contents from the plan. Checksums precede the
  inputs, so that a whole chunk is one `sendfile`.
- **Reuse only after a confirmation.** A connection returns to the cache when its receiver has verified
  the last byte; every other end closes it. So no byte of an old transfer can reach a new buffer, and no
  segment needs an epoch tag. The confirmation also keeps a corrupt source from reporting success, and
  keeps pages unchanged while the kernel still refers to them.
- **Only part lengths go to all sources.** Full manifests would be k x 8 MB per node at 64 GB per shard.
  Only parity nodes receive them. A rebuilt worker recomputes its manifest and compares the digest.
- **Failure: a hung test.** The test of malformed frames wrote a literal frame and waited without a
  timeout. When frames gained a checksum, it waited forever. It now builds frames with the encoder.
