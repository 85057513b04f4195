# `undumpable-rank-refused`

## Found by

Tester of open leads.

## Symptom and cause

- Class: PROMISE. Promises: I26 ("the `prctl` flags for dumps ... are saved"), X5 (no privileges).
- Trigger (plain use by a user other than root, no fault): `prctl(PR_SET_DUMPABLE, 0)`.
- Expected: status 0 and saved epochs. Got: status 2, "cannot have its memory saved: Permission denied", which does not name the cause.
- Before `MPI_Init` the message is "cannot be split for images: Permission denied". After a useful epoch, every later cut is refused.
- Cause: the files in `/proc/self` then belong to root: `pagemap` (rank/lower-half/src/memory/maps.rs:74), `auxv` (image/src/loader.rs:170), `mem`.
- Frequency: 3 of 3. Control (no `prctl`): right with 2 kills.

## Fix

With images, a rank's flag is emulated: `PR_GET_DUMPABLE` returns 0, and a soft `RLIMIT_CORE` of 1 prevents core dumps. The agent must
read the rank's descriptors and memory, so the real flag cannot stay. Other processes of the job, and the rank before `MPI_Init`, get the real flag.

## Cost

Other processes of the same user can inspect such a rank, as they can its agent. The rank and its children see the changed limit.

## Test

Cases `undumpable-rank-refused` and `restore-keeps-events-locks-and-holes`.
