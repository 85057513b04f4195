# Tmpfs order restore breaks second rollback

## Found by

Tester of wrappers and APIs.

## Symptom

default settings, with `$TMPDIR` on a node-local tmpfs. A wrapper runs `cd "$(mktemp -d)"; mkdir output input; ln -s
FILE input/forcing` before an unmodified model, and copies the directory back afterwards. Two nodes die, minutes or
hours apart.

Expected: the job survives both. Got: the second recovery ends it with status 1, "cannot undo the changes listed in
.../.respare-undo-ID: No such file or directory". With `cp` in place of `ln -s`, the status is 0, and the published run
directory has a further entry `.respare-restored-PID`.

Frequency on 4d09dfa5: 3 of 3 for each variant; control (one failure) 0 of 2.

## Cause

`kernel-state/src/descriptors/listing_order.rs` `restore_order` renames each subdirectory to `.respare-restored-PID` and
back. `staging/src/temporary.rs` `record_rename` records the entries below that name, since `is_restored_file` tests
only the last component, and the rename back logs them as originals. The next rollback's `restore_original`
(undo_log.rs) creates them again: a link fails since its parent is absent, and a file leaves its directory (inferred
from the names).

## Fix

`restore_order` uses a name of its own, `.respare-restored-order-PID`, and the agent records no change for a rename from or to it.
A rank can be killed between the two renames, so the agent notes the entry in one marker, and the next rollback gives the name
back (`undo_log/reordering.rs`). `restore_original` also creates the parent of a link.

## Cost

One symbolic link per reordered entry, in place of a copy of each file below it. Counted.

## Test

Case `tmpfs-order-restore-breaks-second-rollback`, and `rollback_completes_an_interrupted_reordering`.
