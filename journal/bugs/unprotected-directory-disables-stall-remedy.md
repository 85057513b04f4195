# Unprotected directory disables stall remedy

## Found by

Tester of MPI.

## Symptom

the job has an `--unprotected-directory`, which the program never uses. An idle rank waits in the 301st `MPI_Allreduce`
while the others compute.

Expected: epochs, as without the option. Got: no epoch in 40 intervals, and none until the idle rank leaves the call.

Frequency on 4d09dfa5: 2 of 2; control 0 of 1.

## Cause

`supervisor/src/late_cut/mod.rs` `describe_pending_cut` sets `allows_rollback` only if `are_all_writes_staged`, and only
a rollback creates a guard.

## Fix

Open. Two designs were rejected on paper; see [late-cut-design.md](../late-cut-design.md).

## Test

Case `unprotected-directory-disables-stall-remedy`, which is expected to fail.
