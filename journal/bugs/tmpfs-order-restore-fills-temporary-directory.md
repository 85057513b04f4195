# Tmpfs order restore fills temporary directory

## Found by

Tester of wrappers and APIs.

## Symptom

`$TMPDIR` is a node-local tmpfs. A wrapper runs `mkdir output input`, and copies an input that takes 60% of it to
`input`. The model is unmodified, and one node dies.

Expected: the restore needs the space that the run had. Got: "cannot keep the original of
.../.respare-restored-PID/mesh: No space left on device", also on the surviving node. That copy stays, so every later
restore fails too. The job waits for "the shared file system" until `--unrecoverable-timeout`, and fails.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`kernel-state/src/descriptors/listing_order.rs` `restore_order` renames `input` away and back.
`staging/src/temporary.rs` `record_rename` takes the files below the temporary name for existing ones, and
`UndoLog::add_entry` copies them to the same tmpfs. The root is that of `tmpfs-order-restore-breaks-second-rollback`,
but this needs only one failure. By reading, a smaller input doubles its memory until the next rollback.

## Fix

See [tmpfs-order-restore-breaks-second-rollback.md](tmpfs-order-restore-breaks-second-rollback.md).

## Cost

None.

## Test

The variant `large` of the case `tmpfs-order-restore-breaks-second-rollback`.
