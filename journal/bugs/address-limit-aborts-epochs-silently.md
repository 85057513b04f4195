# An address limit just above the need aborts every epoch, without a warning

## Found by

Tester of the fixes on NFS, while trying 66101a85.

## Symptom

respare refuses a state with "has mapped 325.8 MiB, and its snapshot of 200.7 MiB exceeds the rest ...; raise `ulimit -v`". The user raises the limit to 545 MiB.

Expected (docs/data-plane.md): epochs, or status 2 since "it fits no node, and no epoch holds any work". Got: every epoch is aborted with "the state has outgrown
background mode", which only the event log shows. The job runs without any epoch, and stderr says nothing until the program has ended (58 s, with an interval of 300 ms).

Every time (4 of 4), in a window of the limit that is under 16 MiB wide: 537 MiB is refused, and 553 MiB saves epochs, as does the control. 4d09dfa5 (at 540 MiB) and the
build before the fixes have it too.

## Cause

`request_copy` (supervisor/src/epoch/snapshot.rs) answers `OUTGROWN_REASON` if the rank lacks addresses at the cut while `background_fits` was true at the epoch's start, and
relies on the next epoch's `lacks_addresses` (budget.rs) to choose blocking mode. That is measured between cuts, when the rank maps about 8 MiB less (inferred from
`VmSize` and the message), so it stays false. The refusal does not count in `shortage_count`, so no warning follows.

## Fix

The worker records the state's size at such a cut, and `lacks_addresses` holds while the state is at least that large. The next epoch is thus blocking and packed,
or is refused with the message about `ulimit -v`.

Cost: that lasts until the state shrinks or the next generation starts, also if the rank's other mappings have shrunk.

## Test

The case `address-limit-aborts-epochs-silently`.
