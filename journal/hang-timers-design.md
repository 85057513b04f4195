# What may count as a hang

The invariant: without `--step-timeout`, elapsed time alone ends no job before `--unrecoverable-timeout`.
[hang-detection.md](hang-detection.md) has the detector itself.

- Two hangs in a row roll back, since that cures a lost connection. The third only warns. The workers then repeat their
  round every 15 failure timeouts, and the shortest wait of any worker decides about the end.
- The timeout never decreases. Progress after a rollback may only repeat lost work, so a series of hangs ends only at a commit.
  A deadlock commits epochs too, so that commit must follow four timeouts of progress. One worker with such progress is enough,
  since the ranks of another can be idle.
- The rollbacks still count as crashes. As interruptions they would skip the probe that replaces a node without a port.
- One predicate, `is_any_rank_held`, pauses the timers while a cut holds, freezes or saves a rank, or the agent copies a file.
  The timer for a hang [excepts the waits without a timeout](bugs/hang-in-cut-is-never-detected.md#the-bug-returned).
- With `--step-timeout` and images, the watchdog times the ranks outside MPI, and the detector the case that all wait or poll.

## Open
The wait for a lease still counts as the rank's own time.
