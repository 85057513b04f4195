# Spare request lost with frozen requester

## Found by

Tester of Slurm.

## Symptom

The host that runs `--spare-command` freezes before the command has submitted anything, so its lock stays, as on a file
server after a crash.

Expected: 2 new spares for 2 lost nodes. Got: 1; the other request waits for `--spare-timeout`, 1 h by default.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/spares.rs: acquire_request returns `None` while the marker is locked, and request_spare reports that as a
success.

## Fix

A requester holds a second lock, which its command does not inherit. If a lost requester keeps that for 5 s, its host is frozen or
has crashed, and the request fails, so that another is made. A new node answers a reassigned request last.

Two attempts failed. A timeout on the command's own lock would repeat the request of a command that has outlived its agent, which
`each_lost_node_is_requested_once_across_leader_changes` forbids. With the second lock alone, the node of a later request answered
the oldest one before that had failed.

## Cost

One more file per request. A requester that is fenced alive while its command runs can cause one spare too many.

## Test

Case `spare-request-lost-with-frozen-requester`. The unit test `a_new_node_answers_a_reassigned_request_last`.
