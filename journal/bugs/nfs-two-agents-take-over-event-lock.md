# Two agents take over the event log's lock, and one overwrites the other's event

## Found by

Tester of the fixes on NFS.

## Symptom

An agent is killed while it holds the lock of a shared `--events` file on NFS 3. Four agents then wait for that lock, and time out together. The case delays one agent's
`rename` of the lock and its `write` until a second agent gets there, as a slow server would (the delays were 56 ms and under 4 ms).

Expected (docs/running.md): agents append, and each line is one JSON object. Got: one `host_identified` event is missing, and once a line `74.6917574}` remained.

3 of 3 on NFS 3, and 0 of 1 on NFS 4.1; the control passes. The build before 7ad1d820 passes the case (it has a smaller race, between its read and its `unlink`). 4d09dfa5 has no lock. It was not tried without the delays.

## Cause

`acquire_lock` (publisher/src/shared_log.rs) renames its own link over the expired lock, and then counts as the holder. Nothing excludes a second waiter that has read the same old
holder, in a window of a `symlink`, a `rename` and their lookups. Before, the waiters removed the lock, slept for a random time, and competed with the exclusive `symlink`. All
agents write events at a recovery, so their timeouts coincide. An exclusive link that is named after the old holder's token could elect the one that may rename.

## Fix

A waiter that has timed out creates its link exclusively, as `.NAME.respare-0`, and renames it only if the lock still has the expired holder. If that waiter
crashes, the others time out again and use the next index (unit test `lock_is_replaced_after_crash_of_elected_waiter`).

Cost: the link of such a crash remains, and delays each later take-over of that file's lock by 5 s. A waiter that is paused for over 5 s between its check and its
`rename` can still replace a live lock.

## Test

The case `nfs-two-agents-take-over-event-lock`. It took 100 s at a load of 150.
