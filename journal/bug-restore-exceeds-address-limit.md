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

Open. The finder proposes: restore on the main thread, or limit the lower half's arenas, if `is_address_space_scarce`
for the expected size. `choose_copy_thread_count` already avoids such threads.

## Test

Case `restore-exceeds-address-limit`, which is expected to fail.
