# `checkpoint-wait-with-synchronous-send-ends-job`

## Found by

Journal; reproduced by a tester.

## Symptom and cause

- Known bug: K27. Class: CRASH. Promises: G9, I3, M14.
- Trigger: plain use under images, with `respare_checkpoint`. It takes three things: any `MPI_Ssend` since the last cut (completed in its step), an eager message that crosses the call (which respare.h advises against), and a rank that is 1 s late.
- Expected status 0. Got status 2, "a rank cannot reach its checkpoint call until another has left its own", which is false here.
- Cause: rank/mpi-wrappers/src/cut.rs:283 combines two job-wide flags that concern unrelated messages.
- Showed 3 of 3. Control (no slow step): right.

## Fix

The ranks compare envelopes: the job is refused only if a buffered message has the communicator, ranks and tag of a
synchronous send since the last cut. An eager message with that very envelope is still refused.

## Cost

One hash and one set insertion per synchronous send. Not measured.

## Test

Case `checkpoint-wait-with-synchronous-send-ends-job`.
