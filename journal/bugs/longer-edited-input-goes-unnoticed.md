# `longer-edited-input-goes-unnoticed`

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

The first cut also copies larger inputs, up to 256 MiB per node and a sixteenth of the available space, so the job survives
their edit, `touch` or removal. A file without a copy counts as appended only if it keeps its inode and the first and last
64 KiB of its old length (`initialization/input_copies.rs`).

Left: any other change of a file without a copy ends the job at the next restore. An edit in place in its middle is missed if the
file is also appended to.

## Cost

That disk space for the whole job, and the time of the copy in the first cut: about 0.2 s for 250 MiB on a local disk, in one run.

## Test

The case `longer-edited-input-goes-unnoticed`. `changed-large-input-ends-job` covers the other changes.

`changed-large-input-ends-job` failed once under load, because it appended before the thread had read the 300 MiB. It now waits for the stored checksum.
