# One crash during a drain stops a job with `--parity 1`

## Found by

Journal; reproduced by a tester.

## Symptom

Status 3, although the drained node was healthy.

## Cause

The drained node is fenced before its shard and its vote have moved.

## Fix

The shard moves by a speculation, the spare becomes a voter, and a log entry then replaces the node. The
simulator no longer counts such a drain as a failure.

At first one entry removed the node from the voters and from the job. In 4 of 100,000 schedules a crash then left the
survivors in the old configuration, without a quorum. Those are now two entries, and a draining leader first transfers
its leadership.

This fix was withdrawn once, because the mark `CommitAndRollbackSeenTogether` was recorded at the leader, where only the
old drain reached it. It is now recorded at a worker that applies both entries in one poll.

From its promotion on, the spare is no longer idle, so its failure counts.

[take-over.md](../take-over.md) has since replaced the speculation by a direct copy, whose failure costs nothing.

With M = 1, two crashes stop the job if one is the spare's and both fall in the few log entries in which the
draining node has no vote. That occurred in 3 of 88,000 schedules of `--focus drain`, so the spare's failure now counts
until its vote is restored. 250,000 general schedules had no violation. In the two of them that were traced, a second voter crashed before the
first was replaced. No order of the entries avoids that: neither 3 nor 4 voters keep a majority after two crashes.

## Cost

The ranks repeat the work that they do during the rebuild, for which they used to wait.

## Test

The case `crash-during-drain-stops-job`, and the simulator.
