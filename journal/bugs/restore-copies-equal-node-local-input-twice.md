# Restore copies equal node local input twice

## Found by

Tester of wrappers and APIs.

## Symptom

before the job, every node gets a copy of an input in its node-local `$TMPDIR`, as by `srun cp`, so the bytes are equal
and the modification times are not. The input takes over a third of that file system (15 of 40 MiB). An unmodified model
keeps it open for reading, and one node dies.

Expected: the spare uses its equal copy, as it does if the times are equal. Got: the restore needs three times the
input's size, and fails with "cannot keep the original of .../forcing: No space left on device". The job waits for "the
shared file system" until `--unrecoverable-timeout`, and fails. At 60% it fails at once.

Frequency on 4d09dfa5: 5 of 5; control 0 of 4.

## Cause

`kernel-state/src/descriptors/scratch/restore.rs` `create_named` keeps an existing file only if its modification time is
equal too. It therefore writes a second copy, and its rename makes `UndoLog::add_entry` (staging/src/undo_log.rs) store
the original as a third one on the same file system.

## Fix

`create_named` keeps a file with equal bytes and mode, and sets its time with a call that the agent does not record.

## Cost

A restore reads an existing file of equal size even if its time differs. Not measured.

## Test

Case `restore-copies-equal-node-local-input-twice`.
