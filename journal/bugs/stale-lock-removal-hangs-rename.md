# Stale lock removal hangs rename

## Found by

Tester of the core, in a sweep that fails each file system call of the agent.

## Symptom

The program reads a restart that it has written and the job has published. One `unlink` of the agent in that call fails with `ESTALE`.
The program later renames or removes that file.

docs/operations.md promises that the job rolls back and continues after `ESTALE`.

Expected: status 0. Got: the read succeeds, and the rename never returns. The job was still waiting after 90 s, with only the warning that
protection is aging. In the sweep's job of two ranks, an outage of 3 ms hung the read itself, until the rollback for a stall 30 s later.

Frequency: 5 of 5; control 0. 4d09dfa5 fails the case too, with a timeout and no `result`; that was not traced.

## Cause

`hold_lock` (crates/node/staging/src/name_locks.rs) cannot remove its marker `KEY.lock`, and returns the error. That would fail the round,
and the rollback would discard the marker. But `should_repeat_call` (server/call_errors.rs) repeats a call that only reads after `ESTALE`,
and drops its first error. The marker stays, so every later `hold_lock` of that name returns `Locked`, which `serve_calls` retries without a
timeout. A read takes that lock in `claim_sealed_copy` and `refresh_entry`, whose other changes can be left half done in the same way.

## Fix

`ESTALE` at the removal of a lock becomes `EIO`, so the call is not repeated, and the job rolls back. Removing it again was rejected: if the first request
has succeeded, the second could remove another node's lock. Errors of the work under the lock were not examined.

## Cost

A rollback, whose message names `EIO`.

## Test

The case `stale-lock-removal-hangs-rename`.
