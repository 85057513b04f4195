# Moved open hard link split without stop

## Found by

Design review, then a tester.

## Symptom

The program moves one of two hard links from `$TMPDIR` while it holds the file open for writing. After the publication
it appends to the new name.

Expected: both names have the append, or status 2, as when the file is closed first. Got: the temporary name lacks it,
with status 0. An append in the epoch of the move did reach both.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`find_split_link` in staging/src/split_links.rs records nothing unless `needs_import_copy` holds, and the publication
separates the names later.

## Fix

`find_split_link` registers the other names at every such rename, also if the file is moved without a copy. The job then
stops at an open for writing.

## Cost

An open for writing in the epoch of the move, which reached both names, now stops the job too.

## Test

Case `moved-open-hard-link-split-without-stop`.
