# `checkpoint-wait-with-synchronous-send-ends-job` (open)

## Found by

Journal; reproduced by a tester.

## Symptom and cause

- Known bug: K27. Class: CRASH. Promises: G9, I3, M14.
- Trigger: plain use under images, with `respare_checkpoint`. It takes three things: any `MPI_Ssend` since the last cut (completed in its step), an eager message that crosses the call (which respare.h advises against), and a rank that is 1 s late.
- Expected status 0. Got status 2, "a rank cannot reach its checkpoint call until another has left its own", which is false here.
- Cause: rank/mpi-wrappers/src/cut.rs:283 combines two job-wide flags that concern unrelated messages.
- Showed 3 of 3. Control (no slow step): right.
- Possible fix: refuse only if a synchronous send was pending while a waiting rank buffered messages, or use the drain's notices.

## Fix

None has been attempted.

## Test

Case `checkpoint-wait-with-synchronous-send-ends-job`, which is expected to fail.
