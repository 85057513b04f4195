# Descriptor limit disables write lease

## Found by

Design review, then a tester.

## Symptom

A rank has no free descriptor, and appends to an open file in an `--unprotected-directory`. Its agent is stopped, and
the node is replaced.

Expected: the rank waits, as it does with free descriptors. Got: it goes on beside its successor; 101 lines in the first
run.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`request_lease` in preload/staging/src/lease.rs needs a new socket, and `wait_for_lease` proceeds when that fails.

## Fix

Open. The finder proposes: Repeat a failed request, or read the deadline from shared memory.
child-of-killed-agent-writes-without-lease has the same exit from that loop.

## Test

Case `descriptor-limit-disables-write-lease`, which is expected to fail. Its loop has no MPI call: with a collective in each step, the
rank waited there, and the bug did not show.
