# Recovery distribution, rank-count series and overhead on one host

Commit fb3b735, release build. Otherwise idle virtual machines with 32 AMD EPYC vCPUs (Zen 3, family
25), 125 GiB, Linux 6.18, transparent huge pages `madvise` and none for shared memory. The physical
hosts had other tenants. Each case ran three times, with `--seed` 100, 200 and 300; no run is omitted.
Every digest matched the unprotected run's, and every job used background mode. Times are in ms unless
stated otherwise, and `a / b / c` lists the three runs.

## Open faults

1. **Four false fencings at 1,000 ranks.** One job with default settings and no injected failure logged
   4 `node_fenced` events. It finished with the right digest in 292 s; the other two took 222 and 251 s.
   It was the first job on a newly booted machine, where first touching memory is slow. Its event log
   was not kept. Three 36-step jobs on another new machine fenced no node, although the first needed
   10.2 s to start, against 2.7 and 2.6 s. The cause is not established.
2. **Some recoveries after SIGKILL take 2 s**, which is the failure timeout: 2,010 ms (1 of 91
   rollbacks), 1,965 ms (1 of 96 at `baseline`), and 2,059 ms after two kills with uneven states. In the
   last, the first detection took 10 ms and the last rank started 1,839 ms later. The phases of the other
   two were not kept. Untested hypothesis: a killed node is sometimes fenced by the timeout and not by a
   refused connection.

## Recovery time, 32 x 64 MiB

```sh
respare-bench recovery --repeats 1 --ranks 32 --failures 42 --checkpoint-interval 300ms --steps 200 \
    --seed SEED --respare BIN/respare -- BIN/respare-ocean --output-interval 0 --steps {steps} --state-size 64MiB
```

The two commits alternated, both driven by fb3b735's `respare-bench`. Percentiles use the nearest rank,
so p99 of fewer than 100 samples is the maximum. The kills without a rollback hit a leader that was not
a worker.

| | `baseline` (80312d8) | fb3b735 |
|---|---|---|
| Kills; with a rollback | 105; 96 | 105; 91 |
| p50, p90 | 161, 218 | 151, 176 |
| p99 = worst | 1,965 | 2,010 |
| Second worst | 587 | 212 |
| p50 by run | 189 / 142 / 155 | 154 / 143 / 152 |
| Silent workers (21): p50, worst | 1,927, 2,034 | 1,919, 2,025 |
| False fencings | 0 | 0 |
| Kills that aborted an epoch | 16 / 15 / 15 | 15 / 15 / 16 |
| Median detection | 29.3 / 13.7 / 15.5 | 15.9 / 19.5 / 14.3 |
| Median process start | 23.0 / 15.2 / 18.1 | 19.3 / 14.8 / 20.3 |
| Median rebuild | 145 / 112 / 124 | 116 / 111 / 119 |
| Median initialization and restore | 8.6 / 7.1 / 7.6 | 8.6 / 7.3 / 7.8 |
| Median time to full redundancy | 183 / 138 / 150 | 147 / 140 / 149 |

The commits do not differ measurably. In the first `baseline` run the vCPUs waited 279 s for the host,
against under 5 s in its other two.

| Commit, run | Worker | Worker during encoding | Leader | Silent worker |
|---|---|---|---|---|
| `baseline`, 1 | 587 1965 166 154 189 189 177 164 233 225 186 163 175 157 | 202 193 182 170 183 231 231 194 267 207 206 204 159 146 | 180 198 173 246 193 | 1903 1957 1973 1927 1998 2034 1861 |
| `baseline`, 2 | 141 136 152 130 128 135 131 146 159 161 119 124 134 135 | 128 150 218 142 160 152 137 164 137 157 157 134 165 132 | 188 212 178 | 1885 1983 1933 1908 1940 1938 2004 |
| `baseline`, 3 | 141 192 164 169 151 169 155 132 128 174 177 127 144 142 | 155 163 153 149 152 148 156 149 181 145 145 143 172 155 | 183 219 211 165 | 1844 1855 1804 1920 1915 1930 1820 |
| fb3b735, 1 | 155 180 145 171 142 156 154 144 152 154 132 143 139 124 | 176 162 166 123 127 151 156 129 148 159 173 155 140 139 | 167 160 169 163 212 | 1791 1946 1963 1911 2005 1873 1919 |
| fb3b735, 2 | 133 139 121 127 127 122 119 142 145 2010 125 143 133 157 | 152 138 199 138 160 141 138 198 146 145 152 151 146 164 | 156 | 1872 2012 1913 1939 1964 2019 2005 |
| fb3b735, 3 | 115 160 168 160 163 143 171 139 127 168 144 154 144 152 | 146 122 157 203 132 141 152 150 132 159 176 145 179 159 | 178 | 1836 1855 1800 1943 1814 2025 1797 |

## From 16 to 1,000 ranks of 16 MiB, one per node

```sh
respare-bench overview --repeats 1 --ranks RANKS --steps STEPS --seed SEED -- \
    respare-ocean --output-interval 0 --steps {steps} --state-size 16MiB
```

![Median times by rank count](scaling.svg)

`respare-bench plot scaling` drew the medians of the three runs. All nodes share 32 vCPUs, so the times
grow with the total state; the plot says nothing about separate machines. A run has one recovery of each
kind. No node was falsely fenced.

| Ranks (steps) | 16 (1,000) | 64 (220) | 256 (60) | 1,000 (30) |
|---|---|---|---|---|
| Extra nodes | 4 | 10 | 34 | 128 |
| Unprotected wall time, s | 10.1 / 9.0 / 10.8 | 6.8 / 7.6 / 7.5 | 7.9 / 7.6 / 7.1 | 17.6 / 16.2 / 14.8 |
| Program initialization | 19 / 21 / 22 | 51 / 53 / 62 | 166 / 175 / 196 | 1,173 / 509 / 309 |
| Epochs after the first | 8 / 9 / 10 | 5 / 6 / 6 | 6 / 5 / 5 | 7 / 5 / 6 |
| Stall, median | 6.7 / 9.8 / 8.2 | 27.0 / 27.5 / 34.4 | 117 / 115 / 122 | 415 / 687 / 478 |
| Stall, maximum | 20 / 21 / 21 | 83 / 77 / 74 | 352 / 304 / 294 | 3,603 / 1,360 / 1,189 |
| Stall, first epoch | 27 / 29 / 26 | 72 / 76 / 76 | 343 / 298 / 285 | 1,125 / 1,349 / 1,193 |
| Save time, median | 60 / 69 / 66 | 103 / 117 / 121 | 396 / 345 / 352 | 1,441 / 1,827 / 1,316 |
| Save time, maximum | 66 / 76 / 76 | 149 / 159 / 165 | 603 / 498 / 509 | 2,663 / 2,530 / 2,030 |
| Save time, first epoch | 164 / 142 / 158 | 185 / 204 / 197 | 961 / 541 / 531 | 3,422 / 2,871 / 2,424 |
| 1 kill: recovery time | 54 / 58 / 59 | 89 / 95 / 90 | 267 / 225 / 209 | 1,017 / 1,194 / 1,008 |
| 1 kill: detection | 15 / 14 / 14 | 8 / 22 / 17 | 18 / 20 / 16 | 97 / 141 / 50 |
| 1 kill: process start | 6 / 4 / 6 | 23 / 17 / 8 | 53 / 59 / 30 | 164 / 292 / 257 |
| 1 kill: rebuild | 33 / 35 / 38 | 58 / 58 / 62 | 163 / 143 / 139 | 446 / 642 / 488 |
| 1 kill: initialization and restore | 5 / 8 / 6 | 7 / 7 / 6 | 42 / 52 / 33 | 233 / 37 / 233 |
| 2 kills: recovery time | 68 / 111 / 73 | 106 / 126 / 119 | 339 / 339 / 334 | 1,550 / 1,944 / 1,569 |
| 2 kills: detection | 13 / 16 / 11 | 7 / 4 / 8 | 17 / 12 / 26 | 99 / 154 / 279 |
| 2 kills: process start | 16 / 16 / 36 | 58 / 56 / 38 | 98 / 115 / 108 | 513 / 737 / 539 |
| 2 kills: rebuild | 43 / 81 / 55 | 70 / 71 / 70 | 202 / 161 / 164 | 866 / 1,134 / 645 |
| 2 kills: initialization and restore | 6 / 12 / 5 | 8 / 7 / 8 | 47 / 57 / 69 | 264 / 287 / 53 |
| Sent by the busiest node, S | 1.066 | 1.069 | 1.069 | 1.075 |
| Peak worker memory, MiB | 52.1 | 52.6 | 53.3 | 57.4 |

The 3,603 ms stall exceeds that run's largest save time. The difference was not investigated.

## Overhead without failures (T6), 1,000 x 16 MiB

```sh
respare run --ranks 1000 --replace-nodes --events events.jsonl --output-directory out -- \
    respare-ocean --state-size 16MiB --steps 540 --output-interval 500 --no-files
```

Step times differ by 12% between runs, so a comparison of wall times cannot resolve 1%: the run with
`--checkpoint-interval never` was slower than one protected run. A script therefore sampled the count of
rank 0's checkpoint calls in its control block every 20 ms. An epoch's lost time is the wall time from
the last call before `epoch_started` to the first call 2 s or more after `epoch_saved`, minus as many
median steps outside saves. Intervals are from one `epoch_started` to the next. Times are in seconds.

| | Run 1 | Run 2 | Run 3 | `never` |
|---|---|---|---|---|
| Wall time | 291.7 | 222.1 | 250.5 | 231.3 |
| Fenced nodes | 4 | 0 | 0 | 0 |
| Launch to `job_started` | | 2.4 | 2.5 | 2.5 |
| Step: median, standard deviation | | 0.392, 0.049 | 0.442, 0.055 | 0.423, 0.057 |
| Intervals before epochs 2, 3, 4 | | 12.1, 10.3, 143.2 | 13.1, 11.6, 166.6 | |
| Stall, epochs 1 to 4 | | 1.17, 1.08, 0.57, 0.31 | 1.20, 1.35, 0.60, 0.43 | |
| Save time, epochs 1 to 4 | | 2.19, 2.02, 1.28, 1.31 | 2.35, 2.29, 1.49, 1.56 | |
| Lost time, epochs 1 to 4 | | 2.64, 1.83, 0.79, 0.94 | 2.87, 1.99, 1.03, 0.93 | |
| Start-up cost (epochs 1 to 3) | | 5.3 | 5.9 | |
| Steady overhead (epoch 4) | | 0.66% | 0.56% | |
| The same from the runtime's cost estimate | | 0.91% | 0.93% | |

All four digests are `f3dc432f7cdcdd8e`. In run 1 the script recorded no call, so it has no lost times.
The steady overhead rests on two epochs in all, and excludes any cost between saves, such as heartbeats.

## Many ranks per node, and uneven states

```sh
respare-bench overview --repeats 1 --ranks 4096 --ranks-per-node 128 --steps 50 --seed SEED -- \
    respare-ocean --output-interval 0 --steps {steps} --state-size 1MiB
respare-bench overview --repeats 1 --ranks 32 --steps 220 --seed SEED -- \
    respare-ocean --output-interval 0 --steps {steps} --state-size 16MiB --large-ranks 2 --large-factor 16
```

Both have 6 extra nodes, and no node was falsely fenced.

| | 4,096 x 1 MiB | 30 x 16 MiB and 2 x 256 MiB |
|---|---|---|
| Unprotected wall time, s | 10.4 / 11.2 / 10.3 | 18.5 / 17.5 / 17.7 |
| Program initialization | 411 / 380 / 346 | 71 / 68 / 77 |
| Epochs after the first | 5 / 6 / 5 | 15 / 14 / 15 |
| Stall, median | 179 / 203 / 213 | 44 / 43 / 41 |
| Stall, maximum | 227 / 263 / 222 | 51 / 53 / 46 |
| Stall, first epoch | 506 / 596 / 543 | 74 / 71 / 64 |
| Save time, median | 538 / 574 / 530 | 205 / 200 / 200 |
| Save time, maximum | 588 / 668 / 623 | 224 / 233 / 215 |
| Save time, first epoch | 840 / 954 / 890 | 300 / 290 / 314 |
| 1 kill: recovery time | 808 / 814 / 772 | 120 / 89 / 87 |
| 1 kill: detection | 50 / 91 / 71 | 22 / 14 / 14 |
| 1 kill: process start | 677 / 640 / 615 | 10 / 13 / 16 |
| 1 kill: rebuild | 407 / 407 / 295 | 45 / 64 / 44 |
| 1 kill: initialization and restore | 81 / 82 / 86 | 52 / 10 / 28 |
| 2 kills: recovery time | 1,432 / 1,178 / 1,264 | 105 / 2,059 / 264 |
| 2 kills: detection | 83 / 53 / 58 | 14 / 10 / 4 |
| 2 kills: process start | 1,297 / 1,074 / 1,157 | 21 / 1,839 / 61 |
| 2 kills: rebuild | 443 / 512 / 420 | 76 / 190 / 146 |
| 2 kills: initialization and restore | 53 / 51 / 50 | 2 / 23 / 54 |
| Sent by the busiest node | 1.081 S (S = 128 MiB) | 256 MiB, one large shard |
| Peak worker memory, MiB | 585 / 583 / 583 | 776 / 776 / 777 |

With 128 ranks per node, process start determines the recovery time. Worker memory there is 4.6 S, above
T10's bound of 406 MiB for this shard; the figure includes the private memory of 128 rank processes,
which was not recorded apart.
