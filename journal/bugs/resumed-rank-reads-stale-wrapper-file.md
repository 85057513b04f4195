# `resumed-rank-reads-stale-wrapper-file`

## Found by

Tester of the wrapper fixes.

## Symptom and cause

- Class: WRONG (status 0). Priority: P0. REGRESSION: 0ff85c6 is right; by the code, it comes from 1c273dd. Promises: B11, G2, G3.
- Trigger: `--snapshot regions`, one node kill. The wrapper runs `cp template configuration; echo VALUE_OF_THIS_LAUNCH >> configuration` (a scratch path or pid). The rank reads the file after `respare_restore`.
- Expected: what the repeated wrapper has just written. Got: the first launch's content, and a wrong result.
- Cause: in `View::Repeating`, `bypass_outdated_copy` creates the marker `outdated` for any call, including the lookup that `cp` makes first. The following open with O_TRUNC or O_EXCL creates no marker, but does not remove that one. So `cp a b` gives the old content, and `cat a > b` the new.
- Frequency: 2 of 2 on e587fcc, 0 of 2 on 0ff85c6 (one run each had a pid for the path). Control (`cat template >`): right.
- Possible fix: remove the marker when a call in `View::Repeating` discards the content, or create it only for calls that make a working copy.

## Fix

A repeated call that discards the content removes the marker. A file that no step has changed gets none, which
covers a wrapper that only appends (`initialization/job_changes.rs`).

## Cost

Up to four markers per name that the initialization looks up and the job changes. Not measured.

## Test

The case `resumed-rank-reads-stale-wrapper-file`. `resumed-rank-tells-inputs-from-histories` has further variants.
