# A directory rename failed half-way

## Found by

Tester of files.

## Symptom

With a read-only directory or a FIFO, the rename failed after it had moved some entries.

## Cause

Entries were moved one by one, each with its own permission checks.

## Fix

`directory_renames.rs` first gives every entry a working copy, and makes the staged directories writable; only then does
it move them. A FIFO, socket or device is moved by hard links (`special_files.rs`). A tree with another user's
unreadable file or unwritable directory gives `EACCES`, before any change.

## Cost

Plans have a new kind of change, which 0.3.0 cannot read.

## Test

Case `directory-rename-not-atomic`.
