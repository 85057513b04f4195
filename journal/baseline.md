# The baseline

The tag `baseline` is commit 80312d8: the first on which the whole main job was seen to pass,
including a killed node among 1,000 ranks of 16 MiB on one host. Earlier commits ran everything else,
but fenced live nodes or stalled at that size ([failure-detection.md](failure-detection.md),
[data-path-tuning.md](data-path-tuning.md)). Most tuning therefore precedes the tag, and each of those
changes was measured against its own parent.

| At the tag, 32-core Zen 5 host with other load | |
|---|---|
| Command | `respare run --ranks 1000 --checkpoint-interval 4s -- respare-ocean --state-size 16MiB --steps 60` |
| Result after one killed worker | stdout equal to the run with `--checkpoint-interval never` |
| Recovery time, and rebuild within it | 2.5 s, 1.3 s |
| Stall and save time, epochs 3 to 7 | 0.30 to 0.67 s, 2.0 to 6.1 s |
| Bytes sent by the busiest node | 1.083 S |

## What respare-bench runs and reports

| Scenario | Runs | Default interval |
|---|---|---|
| `overview` | Alternately: unprotected, protected, and protected with 1 and then 2 workers killed after the third epoch. | 1s |
| `recovery --failures 120` | From the first epoch on: kills of workers, kills during encoding, kills of the leader, and SIGSTOP. | 500ms |
| `overhead` | Alternately unprotected and protected. | auto |
| `goodput --mean-time-between-kills 5m --duration 1h` | Kills of any node, as a Poisson process. | auto |
| `control-plane` | One protected run; then the leader is killed, and the next one is stopped. | 1s |
| `memory --epochs 1000` | One protected run of at least that many epochs. | 10ms |
| `checkpoint-call`, `communicator` | Microbenchmarks. `crates/dev/bench/mpi/communicator.c` is the latter for MPI. | 1h |

`plot scaling` takes one `overview` report per rank count. A failure is injected only after the
previous one is repaired, and dead nodes are replaced (`--replace-nodes`).

### Choosing the job

The default program is the ocean model without output files. Its step count is calibrated so that
the unprotected job computes for `--duration`; `--steps` fixes it. Any other program follows `--`,
with `{steps}` for its step count:

```sh
export PATH=$PWD/target/release:$PATH
# Two ranks with 8 times the state of the others, in blocking mode
respare-bench overview --checkpoint-mode blocking -- \
    respare-ocean --state-size 16MiB --large-ranks 2 --steps {steps}
# A Fortran MPI program from `make -C examples`, with another option of `respare run`
respare-bench overview --job-option stripe-width=8 -- \
    target/examples/fortran_registered_arrays --state-size 64MiB --steps {steps}
```

`--digest-only` compares only the `digest HEX` line, for a program whose other output holds timings.
`--repeats` sets the runs of each kind, and `--seed` the nodes and times of the failures.

### Figures

| Figure | Definition |
|---|---|
| shard size S | The job's state divided by its worker nodes. With uneven states, the largest shard exceeds S and the bounds do not apply. |
| stall | How long the slowest rank is held by one checkpoint. The first epoch, which touches the buffers, is listed apart. |
| save time | From the first copy to the commit. |
| checkpoint cost | (protected wall time - unprotected wall time) / epochs. It inherits the noise of both runs; use a long `--duration`. |
| sent by busiest node | Per epoch. The bound is 1.03 (k + m - 1) / k shards. Shards below 16 MiB can exceed it, because work is divided in whole segments. |
| peak worker memory | Anonymous memory, page tables and shared-memory files of the agent and its ranks, on the two largest workers, sampled 10 times per second. Program text and kernel socket buffers are excluded. The bound is 3.05 S (background mode) or 2.05 S (blocking mode), plus 16 MiB. |
| goodput | Unprotected wall time / wall time with checkpoints and failures. |
| recovery time | From the signal until every rank computes again. |
| detection | From the signal to `recovery_started`. |
| process start | From there to the last `rank_started`. |
| rebuild | The decoding of the lost shards. It overlaps process start and program initialization. |
| program initialization | From the last `rank_started` until every rank computes, in the unprotected run. |
| initialization and restore | What remains of the recovery time after process start and rebuild have both ended. |
| recomputation | How long the job had computed past the restored step. It is not part of the recovery time. |
| new leader, full redundancy | From the signal to `coordinator_elected` and to `redundancy_restored`. |
