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

Open. The finder proposes: Hide the socket with a tombstone. In temporary and unprotected directories,
node/staging/src/originals.rs, copy_original skips FIFOs and sockets, which were lost too, and a replaced name came back
without its other hard link and its owner.

## Test

Case `verify-removes-user-socket`, which is expected to fail.
