# Verify removes user socket

## Found by

Tester of upgrades and verify.

## Symptom

Under `respare verify`, the program removes the name of an existing socket in the launch directory, as a server does
before `bind`.

Expected: the socket stays. Got: it is removed at once and for good, and the report does not say so.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

The `unlink` of a socket is not staged (inferred from the result; the same happened in an outside directory).

## Fix

The store keeps a hard link to a socket or FIFO that a run removes or replaces, beside it if the store is on another file system,
and links it back after the run. Its listener then has its name again. A tombstone was rejected, since `bind` is not staged and
would fail.

## Cost

The name is absent, or the program's, during each run.

## Test

Case `verify-removes-user-socket`.
