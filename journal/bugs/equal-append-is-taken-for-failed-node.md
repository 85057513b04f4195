# An equal append is taken for a failed node's

## Found by

The list of known issues; reproduced by a developer.

## Symptom

A node fails just before it appends a line, and another process appends the same line. The file ends with one line, without a warning.

## Cause

The successor compares the bytes, and takes equal ones for those of its predecessor.

## Fix

No fix is possible. "The node has appended and failed" and "the node has failed and another process has appended" leave the same bytes and markers,
since no record is atomic with a write, and Linux stores no author. The first is the ordinary failure, and must neither repeat the line nor end the job.

## Cost

None.

## Test

The case `equal-append-is-taken-for-failed-node`, which is expected to fail.
