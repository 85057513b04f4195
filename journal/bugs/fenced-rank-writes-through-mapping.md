# A fenced rank writes through a mapping

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

The rank of a paused agent computes without MPI calls, and changes a mapped file of an unprotected directory beside its successor.

## Cause

The lease is checked in calls, and a store to memory is none.

## Fix

Open. A host that returns from a pause runs the rank's next instruction before any timer or agent can stop it. Only the file server could refuse that write, as it could the
call that a thread has already begun, or the host's cached pages.

## Test

The case `fenced-rank-writes-through-mapping`, which is expected to fail.
