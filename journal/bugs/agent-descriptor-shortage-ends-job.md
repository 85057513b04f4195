# Agent descriptor shortage ends job

## Found by

Design review, then a tester.

## Symptom

`prlimit` leaves one worker's agent no free descriptor for 2 s. The job has two spares.

Expected: the node waits or is replaced, and the job finishes. Got: status 1, "cannot list .../publisher: Too many open
files". With one free descriptor it was "cannot accept a rank's output request"; with 2, 3, 5 or 8 the files were right.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`EMFILE` is a fatal `OutputError` in the publisher, and in `Listener::receive_calls` (staging/src/listener.rs).

## Fix

`EMFILE` and `ENFILE` count as an outage of that node, which waits or is replaced. The listener leaves a connection in
its queue for up to 1 s. See [file-errors-design.md](../file-errors-design.md).

## Cost

A job whose agents all lack descriptors for good fails only after `--unrecoverable-timeout`.

## Test

The case `agent-descriptor-shortage-ends-job`.
