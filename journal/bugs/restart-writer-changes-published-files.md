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

A redirected stderr leads to the agent's pipe while the writer runs, whose bytes are discarded unless the rank fails. The agent records the first
state of each small file or link that the writer changes, and `respare_complete_checkpoint` restores it if the new text is only a path in the writer's directory in RAM
(`regions/restart_pointers.rs`).

Discarding all of the writer's changes was rejected: a writer that flushes buffered records would lose them, and its files are right today. A stop
would refuse that program too. So only a text that cannot be valid is undone.

Left: the writer's other changes are published, such as a pointer without the directory, one with further text, or a line that it appends to a log. If several ranks
write one pointer, one of them can restore another's path.

## Cost

Counted: one request per epoch for a rank with staged files, and one per changed name.

## Test

Case `restart-writer-changes-published-files`. It also has a link, a renamed pointer, and flushed records that must stay.
