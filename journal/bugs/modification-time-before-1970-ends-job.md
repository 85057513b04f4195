# Modification time before 1970 ends job

## Found by

Design review, then a tester.

## Symptom

The program, an input that it maps, or an existing temporary file that it rewrites has a modification time one hour
before 1970.

Expected: the job finishes, and survives a kill. Got: the first two abort the rank at every cut, and give status 134
after 4 restarts. The third makes `open` fail with `EIO`. An input that is only open works.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

serde refuses such a `SystemTime` in `MappedFile::modified_at` and `ReferencedFile`, whose encoding has an `expect`, and
in staging/src/undo_log.rs (by reading).

## Fix

`rank-ipc/src/file_time.rs` encodes the seconds in two's complement. From 1970 on, the bytes are those of serde, so stored undo logs stay readable.

## Cost

None.

## Test

Case `modification-time-before-1970-ends-job`. `encoding_extends_that_of_serde` checks the format.
