# Restart writer changes published files

## Found by

Tester of wrappers and APIs.

## Symptom

with restart files, the model's restart writer also prints to stderr, which its wrapper has redirected (`> log 2>&1`),
and updates a pointer file in the launch directory. No fault is needed.

Expected: the files of a run without epochs. Got: status 0, with a line in the log for each epoch, and the pointer of
the previous run replaced by a path in `/dev/shm` that no longer exists.

Frequency on 4d09dfa5: 3 of 3; control 0 of 1.

## Cause

`output-client/src/regions/mod.rs` `discard_stdout` suspends only descriptor 1. Staging treats the writer's other
changes as those of a step.

## Fix

Open. The finder proposes: suspend a redirected descriptor 2 too. Between `respare_begin_checkpoint` and
`respare_complete_checkpoint`, discard the program's changes of staged files, or stop the job and name the file.

## Test

Case `restart-writer-changes-published-files`, which is expected to fail.
