# Quorum loss skips spare cancel command

## Found by

Tester of the core.

## Symptom

A job of `respare agent` with an open request for a spare ends with status 3, because two of its three voters die.

Expected: the cancel command runs, as when two other workers die. Got: it never runs, so the request stays with the
scheduler.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`end_agent` (cli/src/agent/ending.rs) calls `withdraw_requests` only for `AgentExit::JobEnded`, and an agent without a
quorum ends with `GaveUp`.

## Fix

An agent that gives up or is interrupted, and that no launcher answers, runs the cancel command if it finds no live
agent of the job. Each agent releases its lock before that test, so the last one finds none.

## Cost

On a network file system, such an agent with a `--spare-command` exits up to 15 s later.

## Test

Case `quorum-loss-skips-spare-cancel-command`.
