# Regions restore rereads buffered dev stdin

## Found by

Tester of fixes.

## Symptom

With regions, the initialization opens /dev/stdin and reads a header. Each step reads the next record from that stream,
whose buffer already holds all of the input. A node dies.

Expected: The sum 820, or the stop that the same program gets if it opens the file by name. Got status 0 and 420: the
restored steps read the first records again.

Frequency: every run; control passes. 4d09dfa5 and 1c3bbe16 fail too..

## Cause

The audit sees only the kernel's position, which the first read has moved to the end, and exempts the duplicate of
stdin. 9e036baf accepts that position again. The journal of regions-refuse-unclosed-dev-stdin mentions this remainder,
but it has no case and no entry in docs/known-issues.md (step 6).

## Fix

That of [regions-restore-loses-stdin-position](regions-restore-loses-stdin-position.md).

## Test

Case `regions-restore-rereads-buffered-dev-stdin`.
