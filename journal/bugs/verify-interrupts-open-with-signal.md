# `respare verify --no-stage-relative-paths` makes `open` fail with `EINTR`

## Found by

Tester of the fixes.

## Symptom

A regression of 077a6130. A program has a timer whose handler lacks `SA_RESTART`, and opens a local file for writing in each step.

Promise: the runs of `respare verify` behave as the program does.

Expected: `OK: the program restores exactly`, as with the build before the fix. Got: `open` fails with `EINTR` in the first run, and `verify` reports that the job failed.

Frequency: every run with a timer of 200 microseconds; rarely with a slow one. The control omits the option.

## Cause

`staging/src/originals/interception.rs` `install_filter`: `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` makes the wait uninterruptible only after the supervisor has received
the notification. Until then a signal ends it with `ERESTARTSYS`. One thread serves all ranks, so that window lasts for another rank's copy of a file.

## Fix

Narrowed, but open. A second thread now receives each notification at once, so the window no longer lasts for another process's
copy. It still lasts until that thread has woken, and the case's timer of 200 microseconds hits it in every run. Linux has no flag
that closes it. `SECCOMP_RET_TRACE` cannot be interrupted, but would make `verify` the tracer of every process, where an ignored
signal interrupts `epoll_wait`. Removing the filter would again leave the user's outside files changed, which is worse than a
failed `verify`.

Cost: one more wake-up per intercepted call.

## Test

Case `verify-interrupts-open-during-other-copy` passes. `verify-interrupts-open-with-signal` is expected to fail.
