# Second descriptor of copied link misses write

## Found by

Tester of fixes.

## Symptom

`ln first second; exec 5>> first 6< second; rm first; echo new >&5; cat <&6`, and the same with `6>> second`. No fault.

Expected: the reader gets `old new`, and the file of two writers has both writes, or the job stops. Got: `old`, and `old
newer`, with status 0. docs/known-issues.md lists only the writer, which had no test.

Frequency: 10 of 10; control 0 of 2; 4d09dfa5 1 of 1.

## Cause

`transfer_open_copy` (staging/src/copied_links.rs) replaces the survivor's working copy although a reader holds it, and
silently skips a survivor that has a writer. (Also lost, not in the case: a write after `mv first $TMPDIR; rm
$TMPDIR/first`.)

## Fix

The job stops, since two descriptors of different inodes cannot be joined. A surviving name gets the removed one's
working copy only if nothing holds its own. Otherwise the agent keeps a descriptor and a digest of the removed file
(staging/src/removed_links.rs), and each seal compares them for as long as a process can write it. A write after a
restore is not noticed.

## Cost

Counted: such a file is read at its removal and at each seal.

## Test

Case `second-descriptor-of-copied-link-misses-write`.
