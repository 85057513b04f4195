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

Open. The finder proposes: Report `EMFILE` and `ENFILE` as a fault of the node. A seal that misses open files through
`tolerate_exit` was not reproduced.

## Test

Case `agent-descriptor-shortage-ends-job`, which is expected to fail.
