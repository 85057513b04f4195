# Copied link misses rewrite with restored time

## Found by

Design review, then a tester.

## Symptom

The program hard-links a file, rewrites one name with the same length, and restores its modification time.

Expected: the other name has the write, or the job stops. Got: it has the old content, with status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`find_member` in staging/src/copied_links.rs detects a write by length and modification time.

## Fix

Open. The finder proposes: Compare the members' content at each seal and at each open for reading, and skip that only by
the `ChangeTime` of both files.

## Test

None yet.
