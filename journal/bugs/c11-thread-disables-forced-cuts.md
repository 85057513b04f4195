# C11 thread disables forced cuts

## Found by

Tester of MPI.

## Symptom

a rank creates its first thread with `thrd_create` after its latest cut, and then computes without MPI calls or sleeps.

Expected: forced cuts, as with `pthread_create`. Got: no epoch in 25 intervals, and none until the rank calls MPI.

Frequency on 4d09dfa5: 4 of 4 (Open MPI 4 twice, MPICH 4 and 5); control 0 of 1.

## Cause

by reading. glibc installs its own handler for signal 33 with the first thread. `image/src/interpose/children.rs`
reinstalls respare's only after `pthread_create`, and `forced_cut.rs` `refresh_handler` runs only in sleeps and polls,
so glibc's handler discards the supervisor's signals.

## Fix

`thrd_create`, `aio_read`, `aio_write`, `aio_fsync`, `lio_listio` and `getaddrinfo_a` are followed by `refresh_handler`.
The thread of `mq_notify` is not covered; a sleep, a poll or a cut reinstalls the handler there.
See [the design](../late-cut-design.md).

## Cost

One load per such call.

## Test

Case `c11-thread-disables-forced-cuts`.
