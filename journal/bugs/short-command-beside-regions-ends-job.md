# Short command beside regions ends job

## Found by

Tester of wrappers and APIs.

## Symptom

with regions, a wrapper that has no image (here its model inherits a pipe) repeats `cksum log > sum` beside the model.
Each command takes milliseconds. No fault is needed.

Expected: the cut waits for the command or is repeated, and the job succeeds. Got: status 2 within seconds, "a
background process of rank 0 is writing "sum.0" at a checkpoint".

Frequency on 4d09dfa5: 5 of 5; control (the wrapper has an image) 0 of 3.

## Cause

`staging/src/client.rs` `check_background_files` makes the open file a permanent error. The command cannot finish, since
its `open` of the log waits for the seal (inferred).

## Fix

While a seal is deferred, the calls of other processes than the rank proceed if they change no name, or if their process is writing a file
(`is_call_of_running_command`). The command then ends, and the next one waits for the seal.

## Cost

None.

## Test

Case `short-command-beside-regions-ends-job`.
