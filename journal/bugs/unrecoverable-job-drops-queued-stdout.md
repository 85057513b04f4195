# An agent dropped its queued stdout if the job could not recover

## Found by

Tester of a batch of fixes.

## Symptom

While the reader of an agent's stdout was stalled, the job ended with status 3, and the agent printed 16 of the 190 lines of saved
epochs. `stdout/rank-0.log` had all of them.

## Cause

`staging/src/background.rs` waits for the queue only at a record with `StdoutPosition::End`, which a failed job lacks.

## Fix

The process counts its queued updates. After it has reported an outcome without complete output, an agent waits until none is
left, and says so after 1 s. A termination signal ends the wait, and an interrupted agent does not begin it: the logs have the text.

## Cost

The agent of a failed job lives until its reader has taken the text, as that of a successful job does.

## Test

The case `unrecoverable-job-drops-queued-stdout`.
