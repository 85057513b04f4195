# Copied link misses write through temporary name

## Found by

Design review, then a tester.

## Symptom

The program hard-links an output into `$TMPDIR`, and appends to that name.

Expected: the output has the write, or the job stops. Got: it lacks the write, with status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`check_member` in staging/src/copied_links.rs returns unless the staged member itself was written.

## Fix

Open. The finder proposes: Compare the members' content at each seal and at each open for reading, and skip that only by
the `ChangeTime` of both files.

## Test

Case `copied-link-misses-write-through-temporary-name`, which is expected to fail.
