# `early-descriptor-reads-initial-working-copy`

## Found by

Tester of the wrapper fixes.

## Symptom and cause

- Class: WRONG (status 0). Priority: P0. REGRESSION: 0ff85c6 is right. Promises: B11, G2, G3.
- Trigger: `--snapshot regions`, one node kill. `fopen(history, "a+")`, then `respare_restore`, then a read through that stream, which is closed before the first checkpoint call.
- Expected: the records of the resumed epoch. Got: an empty file, so the record numbers start at 0 again.
- Cause: a remainder of resumed-rank-reads-initial-working-copy. `bypass_outdated_copy` (staging/src/initialization/outdated_copies.rs) acts on path calls only; an open descriptor keeps the copy of the initial state.
- Frequency: 2 of 2 on e587fcc, 0 of 2 on 0ff85c6. Control (open after the restore): right.
- Possible fix: when a rank queries its resume, run `update_copy` for the names with the marker `outdated` that it has open.

## Fix

When a rank first asks whether it resumes, the agent gives its open working copies the published content. An input
that the job has rewritten once keeps its first content, since the rank may have read a part of it.

## Cost

One request per restored rank, and a second copy of each such file per restore. Not measured.

## Test

The case `early-descriptor-reads-initial-working-copy`.
