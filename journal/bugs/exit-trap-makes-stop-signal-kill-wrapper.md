# Exit trap makes stop signal kill wrapper

## Found by

Tester of wrappers and APIs.

## Symptom

a bash wrapper has the usual `trap cleanup EXIT`, and no trap for the signal. The model handles SIGUSR1 or SIGTERM by
writing its restart. The job gets `respare stop --signal USR1` or `TERM`; `--stop-signal` before a time limit takes the
same path.

Expected: only the model gets the signal, as without that line; restart files and status 0. Got: the script gets it too,
runs its cleanup and dies, the model is killed before its restart, and the status is 138 or 143. The run cannot be
continued. (`mpiexec` signals the whole process group, so it is no reference here.)

Frequency on 4d09dfa5: 4 of 4 for each signal; control 0 of 3.

## Cause

`supervisor/src/signals.rs` `send_signal` takes a bit in `SigCgt` for a trap. With a trap for EXIT, bash catches every
terminating signal, runs that trap and then kills itself. `exits.rs` `handle_process_end` kills the tree at once and
reports "rank 0 was terminated by signal 10".

## Fix

The wrapper's preloaded runtime recognizes bash's handler for all fatal signals.
See [process-tree-design.md](../process-tree-design.md).

## Cost

None.

## Test

The case `exit-trap-makes-stop-signal-kill-wrapper`.
