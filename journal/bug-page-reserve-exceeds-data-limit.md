# Page reserve exceeds data limit

## Found by

Tester of memory.

## Symptom

`ulimit -d` is between four and five times the mean rank's state, and one worker is killed. Epochs are saved without any
warning. Limits of 200, 280 and 420 MiB work, and 305 and 330 MiB do not.

Expected: one recovery. Got: status 2, "cannot restore rank 0: cannot map N bytes at ...: Cannot allocate memory", on
the surviving worker.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

lower-half/src/memory/page_reserve.rs `PageReserve::allocate` maps four times the expected size, private and writable,
and checks only RLIMIT_AS. It is still mapped while `create_mappings` maps the state.

## Fix

Open. The finder proposes: map the reserve with PROT_NONE beyond what it touches, or drop it and retry after ENOMEM.
With `vm.overcommit_memory=2` and four ranks, the kill of one rank made the agent fail an allocation and exit (one run).

## Test

Case `page-reserve-exceeds-data-limit`, which is expected to fail.
