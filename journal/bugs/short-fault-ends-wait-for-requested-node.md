# Short fault ends wait for requested node

## Found by

Tester of the core.

## Symptom

The job has waited for a requested node for longer than `--unrecoverable-timeout` (20 s here; by default minutes 30 to
60 of the wait). Another worker is then paused for 6 s.

Expected: the job waits on, and continues when the node joins. Got: status 3 during the pause, "unreachable for
--unrecoverable-timeout".

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`Detector::decide_loss` (coordinator/detector.rs) measures from the start of the wait, but applies `--spare-timeout`
only while `is_awaiting_replacement()` holds at that instant.

## Fix

Each unreachable member has its own timer. `--spare-timeout` applies while nodes are lacking and a member has a spare
command, also between two requests. See [job-loss-design.md](../job-loss-design.md).

## Cost

A job whose spare command keeps failing waits for `--spare-timeout` too, as the manual says.

## Test

The case `short-fault-ends-wait-for-requested-node`.
