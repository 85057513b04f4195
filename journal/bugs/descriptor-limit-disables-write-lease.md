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

A failed request is repeated. After `EMFILE`, a child that shares the memory and has a copy of the descriptors makes it, since a
mere repetition would block the rank for ever beside a healthy agent. See [rank-lease.md](../rank-lease.md#acknowledged-leases).

## Cost

While a process has no free descriptor and changes unprotected files, it starts one child per 100 ms; not measured.

## Test

Case `descriptor-limit-disables-write-lease`. Its loop has no MPI call: with a collective in each step, the rank waited there, and
the bug did not show.
