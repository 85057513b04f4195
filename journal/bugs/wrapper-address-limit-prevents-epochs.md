# A wrapper's `ulimit -v` prevents all epochs after the first

## Found by

Tester of the clients.

## Symptom

A wrapper script limits each rank, as in `ulimit -v 1000000; exec ./model`, and the state has 128 MiB. There is no fault.

Promise: under `ulimit -v`, "a rank maps its snapshot beside its own memory" (docs/data-plane.md), which takes about 390 of the 977 MiB,
and only the work since the last saved epoch is lost (G5).

Expected: an epoch per interval. Got: only the epoch of step 0 is saved. The later ones are refused, because "its snapshot of 1.0 GiB exceeds the
rest of its 976.6 MiB of address space". A failure repeats the whole run. That happens with images and with regions, for a limit below the
rank's own mappings plus 8 times its state. With the Rust API and a state of 23 to 62 MiB under 215 to 322 MiB, ranks also aborted in
restores with "cannot map a snapshot buffer", which cost further rollbacks; the case does not show that.

Frequency: every run. The control, which also sets that limit before `respare run`, passes. 4d09dfa5 has it too.

## Cause

The remainder of store-extension-exceeds-resource-limits.md. `shard/src/store.rs` `can_store_successor` extends a store to
`EXTENSION_FACTOR` times its size if `is_within_limits`, which reads only the agent's limit. `request_copy` of the supervisor then
compares the extended length with the rank's real limit in `find_address_shortage`, and refuses the epoch instead of taking a plain buffer.

## Fix

The supervisor extends a store, and lends its slots, only if the rank can map the extended length. Otherwise the snapshot gets its own buffer.

## Cost

Under such a limit every epoch copies the whole state; not measured. Without a limit, one more `prlimit` per rank and buffer request.

## Test

Case `wrapper-address-limit-prevents-epochs`.
