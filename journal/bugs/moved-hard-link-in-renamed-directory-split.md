# Moved hard link in renamed directory split

## Found by

Design review, then a tester.

## Symptom

The program moves one of two hard links from `$TMPDIR` into a staged directory, renames that directory, and appends to
the file.

Expected: both names have the append, or status 2, as without the second rename. Got: the temporary name lacks it, with
status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`follow_name_change` in staging/src/split_links.rs misses the children of a renamed directory.

## Fix

The rename of a directory gives each file's split link its new name (`follow_split_link`), so the write stops the job as
it does without that rename.

## Cost

Counted: one lookup per file of a renamed directory.

## Test

Case `moved-hard-link-in-renamed-directory-split`.
