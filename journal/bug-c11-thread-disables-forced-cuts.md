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

Open. The finder proposes: create and join one thread before installing the handler, or interpose `thrd_create` too. The
threads that glibc starts for `aio_*`, `getaddrinfo_a` and `mq_notify` also bypass `pthread_create`.

## Test

Case `c11-thread-disables-forced-cuts`, which is expected to fail.
