# Restore exceeds address limit

## Found by

Tester of memory.

## Symptom

`ulimit -v` is high enough for the cuts, but only 30 to 60 MiB above the need that respare reports. One worker or rank
is killed.

Expected: one recovery, or a refusal at the first epoch. Got: epochs are saved without a warning, and the restore ends
the job with "cannot restore rank 0: cannot map 209797120 bytes". With Open MPI the restore worked, but the rank then
had 62 MiB more mapped, and every later epoch was refused.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

lower-half/src/image.rs `restore_image` runs `restore_memory` on a new thread, whose stack and malloc arena (64 MiB)
stay mapped. supervisor/src/budget.rs `find_address_shortage` assumes that a restore needs what a cut does. Inferred
from the sizes.

## Fix

Under `RLIMIT_AS` a rank restores its memory on the main thread. See [restored-memory-design.md](../restored-memory-design.md).

## Cost

Not measured: under that limit, `MPI_Init` follows the restore of the memory instead of overlapping it.

## Test

The case `restore-exceeds-address-limit`.
