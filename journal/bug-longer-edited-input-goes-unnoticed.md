# `longer-edited-input-goes-unnoticed` (open)

## Found by

Tester of the wrapper fixes.

## Symptom and cause

- Class: WRONG (status 0). Priority: P1. 0ff85c6 has it too; this batch reopens it. Promises: G3; the README says that after such an edit "the next restore ends the job".
- Trigger: `--snapshot regions`; the user edits a value in an input of over 1 MiB so that the file gets longer (`sed -i`, 1 to 2.5); then one node kill.
- Expected: the first value, or a failed job. Got: the restored ranks continue with 2.5.
- Cause: `check_content` (staging/src/initialization/record.rs) now takes any longer file for an append, even with another inode or another prefix.
- Frequency: 2 of 2 on e587fcc, 1 of 1 on 0ff85c6. Control (an edit of equal length): refused with status 2.
- Possible fix: require at least the same inode, and better a checksum of the recorded length's bytes.

## Fix

None has been attempted.

## Test

Case `longer-edited-input-goes-unnoticed`, which is expected to fail.
