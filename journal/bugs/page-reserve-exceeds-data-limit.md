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

A rank has no reserve under `RLIMIT_DATA` or strict overcommit. See [restored-memory-design.md](../restored-memory-design.md).

## Cost

Not measured: under those limits, a rank allocates its pages only after the rebuild.

## Test

The case `page-reserve-exceeds-data-limit`.
