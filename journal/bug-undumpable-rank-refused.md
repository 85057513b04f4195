# `undumpable-rank-refused` (open)

## Found by

Tester of open leads.

## Symptom and cause

- Class: PROMISE. Promises: I26 ("the `prctl` flags for dumps ... are saved"), X5 (no privileges).
- Trigger (plain use by a user other than root, no fault): `prctl(PR_SET_DUMPABLE, 0)`.
- Expected: status 0 and saved epochs. Got: status 2, "cannot have its memory saved: Permission denied", which does not name the cause.
- Before `MPI_Init` the message is "cannot be split for images: Permission denied". After a useful epoch, every later cut is refused.
- Cause: the files in `/proc/self` then belong to root: `pagemap` (rank/lower-half/src/memory/maps.rs:74), `auxv` (image/src/loader.rs:170), `mem`.
- Frequency: 3 of 3. Control (no `prctl`): right with 2 kills.
- Possible fix: keep the flag virtual, or move it to the "Refused" column and name it, as staging/src/readers.rs:302 does.

## Fix

None has been attempted.

## Test

Case `undumpable-rank-refused`, which is expected to fail.
