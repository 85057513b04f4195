# A read by name misses a mapped write to an append path

## Found by

Journal; reproduced by a developer.

## Symptom

The second read of the name returns the byte of the first.

## Cause

`complete_working_copy` takes an attached segment for unchanged by its modification time, which a write to a dirty mapped page does not update.

## Fix

An attachment writes back a segment that may be mapped, so that the next store faults and updates its time (`segments/mapped_writes.rs`). On tmpfs, where that has no effect, a segment with
a writer is copied again at each call.

Cost, counted: one `fdatasync` per attachment while the segment is mapped, shared, or open in another process than the caller; on NFS and Lustre also once it is closed.

## Test

Case `mapped-append-is-missed-by-name`.
