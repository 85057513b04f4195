# Fatal signal in cut is saved

## Found by

Tester of the core.

## Symptom

With images, one rank gets a fatal signal from another process, here SIGTERM from `kill`, between the start of its cut
and the capture of its pending signals. The campaign hit it with SIGSEGV.

Expected: one rollback, as for the same signal at any other time. Got: the epoch is saved with the pending signal, every
restore dies of it, a healthy worker is replaced, and the job fails "after 4 restarts without a newly saved step".

Frequency on 4d09dfa5: 4 of 4; control 0 of 2.

## Cause

The cut blocks all signals, and `SignalSources::capture` (kernel-state/src/pending_signals.rs) saves every pending one,
also one that the program neither blocks nor handles. `signal-probe` notices only signals that reach it too.

## Fix

A cut is refused if another process's signal is pending that has a fatal default action, or is a crash signal (`check_fatal_signals`). The masks of the
program's threads are not known there. A process that reaches its next cut has survived the signal, so each number refuses only one cut.

[Wrappers](fatal-signal-in-wrapper-cut-is-saved.md) have the same check.

## Cost

A program that blocks such a signal has one refused cut per number and generation.

## Test

Case `fatal-signal-in-cut-is-saved`.
