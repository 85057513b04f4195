# Repeated initialization exceeds memory

## Found by

Tester of memory.

## Symptom

With regions, the initialization's temporary memory is 75% of the node, and the state is 25% and packs well. Epochs are
saved without a warning. One worker is killed.

Expected: a recovery, as with packed snapshots. Got: the repeated initialization runs beside the saved snapshot, the OOM
killer ends it every time, and the job is lost.

Frequency on 4d09dfa5: 2 of 2; control 0 of 1.

## Cause

supervisor/src/budget.rs counts only the registered state. The first initialization had no snapshot beside it, and no
epoch can be packed after the OOM kill, since no rank reaches a checkpoint call.

## Fix

The supervisor reads each rank's `VmHWM` at its first checkpoint call. If their sum leaves no room for an unpacked snapshot, the epochs
are blocking and packed.

Left: there is no warning if the peak does not fit beside a packed snapshot either.

## Cost

Such jobs use packed epochs, also if their ranks reach their peaks at different times.

## Test

The case `repeated-initialization-exceeds-memory`.
