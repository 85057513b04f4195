# Replaced program copy races with restore

## Found by

Design review, then a tester.

## Symptom

With regions, the user rebuilds a wrapped program of 300 MiB, and adds the only spare with `--seeds`. A worker dies
directly after the join.

Expected: the restore on the spare runs the first version, as it did for a small program. Got: status 2, "differs from
the file with which the job started".

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`hold_code_files` (agent/src/components.rs, staging/src/code_files/held.rs) copies the held files in the background
after the join, and the restore does not wait for that.

## Fix

A restore that lacks one of the user's files waits for its copy (`wait_for_held_files`): 5 s from the agent's first look at the lists, and for as
long as a copy makes progress. Storing every program before the first commit was rejected, since each job would pay for a rare event.

## Cost

A restore that finds no holder of a listed file starts up to 5 s later, or 30 s beside an abandoned copy.

## Test

Case `replaced-program-copy-races-with-restore`.
