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

Open. The finder proposes: Let a live requester renew the marker's time, or repeat a fenced requester's unfinished
request after a few failure timeouts; one spare too many is already accepted.

## Test

Case `spare-request-lost-with-frozen-requester`, which is expected to fail.
