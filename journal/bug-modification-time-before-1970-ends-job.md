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

Open. The finder proposes: Use `FileTime`, also in `FileVersion` of staging/src/code_files/held.rs.

## Test

Case `modification-time-before-1970-ends-job`, which is expected to fail.
