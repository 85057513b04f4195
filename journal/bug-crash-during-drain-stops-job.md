# One crash during a drain stops a job with `--parity 1`

## Found by

Journal; reproduced by a tester.

## Symptom

Status 3, although the drained node was healthy.

## Cause

The drained node is fenced before its shard and its vote have moved.

## Fix

Open. The commit "Hand over a drained node's shard and vote, and pause ranks that are cut off" and its successor move
the shard by a speculation, add the spare as a voter, and replace the node in one configuration change. With them 50,000
simulated schedules had no violation, and the case passed twice; a third run missed its precondition.

They were withdrawn, because the simulator's fixed schedules no longer reached the mark `CommitAndRollbackSeenTogether`.
Left: a schedule that reaches it, a run of the
planted bugs, and a checker that stops counting a drain as a failure.

## Cost

The ranks would repeat the work that they do during the rebuild.

## Test

The case `crash-during-drain-stops-job`, which is expected to fail.
