# A late write on NFS overwrote an event

## Found by

The developer of [the lock of the event log](nfs-agents-overwrite-event-log.md).

## Symptom

A host is cut off while it writes to a shared `--events` file. At its return, it overwrites the lines that others have written since.

## Cause

Its request has the old end of the file as its offset, and the next writer has taken its lock after 5 s.

## Fix

The lock names the length of its holder's write. Whoever takes it from that holder first writes as many spaces, which the late request
replaces. It renames its own lock over the old one, so no third writer misses the reservation.

## Cost

If the late write never arrives, or has arrived already, the next line starts with spaces, which JSON allows.

## Test

The case `nfs-late-write-overwrites-event`.
