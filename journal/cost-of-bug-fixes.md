# The cost of the fixes after 0.3.0

Three alternating runs each of 0ff85c6 and b29e163, on an idle host with 32 AMD EPYC CPUs. The workload is the scale model of
docs/benchmark.md: coupled ranks of 256 MiB under images, 3 per worker, of which 65% changes.

| Seconds | 0ff85c6 | b29e163 |
|---|---|---|
| Run time lost per epoch | 0.400, 0.403, 0.408 | 0.446, 0.393, 0.386 |
| Stall | 0.139, 0.137, 0.127 | 0.135, 0.130, 0.138 |
| Slowest recovery of `respare-bench checkpoint-cost --kills 3` | 1.22, 0.99, 0.95 | 1.03, 0.98, 0.98 |

These runs show no change. They do not cover the added syncs of a publication, the copies for a repeated initialization,
or the barrier of a cut under regions, whose costs are not measured.
