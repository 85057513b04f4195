# The live memory of a blocking epoch

A blocking epoch encodes the ranks' live memory, and copies it after the commit has freed the previous epoch. In
between, that memory is the only copy of the shard. Its workers are alike, so whatever changes it on one changes it on
more than the parity restores.

The invariant: from a worker's acknowledgement until every worker has copied, nothing in the job changes or kills the
encoded memory, and no timer abandons it. An earlier change aborts the epoch.

| Threat | Measure | Where |
|---|---|---|
| Any writer during the encoding, which reads no unchanged segment | All segments are verified before the acknowledgement | `transfer/src/engine.rs` |
| A rank of a faster worker, through a window or a mapped file | An allgather after the copies releases the ranks | `epoch/live_barrier.rs` |
| A signal handler, with regions | Handlers are deferred on all threads | `respare/src/deferred_signals.rs` |
| Reclaim after `MADV_FREE` | The pages are discarded before the checksums | `output-client/src/lazy_pages.rs` |
| The watchdog | It continues a stopped rank | `watchdog.rs` |
| A passing lack of memory | Retries, and a replacement only if it is safe | `buffers.rs`, `coordinator/memory.rs` |

The allgather has a phase of its own, `Copied`, in which the supervisor executes commands again. Otherwise a dead peer
would block the rollback that ends the wait.

The commit stays before the copy. With two copies of the state, the copy overwrites the old epoch, so every order has a
moment that depends on live memory.

## What remains

- SIGKILL, or a fatal signal with regions, between the commit and the copy is a failure of that node.
- A process outside the job can write to a mapped output between the acknowledgement and the copy.
- `MADV_PAGEOUT` needs Linux 5.4. `smaps` also omits the few pages that the kernel has yet to mark as lazily freed.
