# A late write on NFS overwrites lines of the event log

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

A spare's host is cut off during a write to the shared `--events` file. When it returns, that write replaces lines that other hosts have appended meanwhile.

## Cause

NFS has no atomic append, so the write has a fixed offset. The other hosts take the lock after 5 s, since its holder can have crashed.

## Fix

Open. No other host can cancel that write, and waiting for it would end the log at any crash. A new inode at each takeover of the lock would detach the readers of the log,
such as `tail -f`; that was not built. Under `respare run`, only the launcher writes the log while it is alive.

## Test

The case `nfs-late-write-overwrites-event-log`, which is expected to fail.
