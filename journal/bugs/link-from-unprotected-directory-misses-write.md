# A link from an unprotected directory misses writes

## Found by

The list of known issues.

## Symptom

The program links a file of an unprotected directory into the launch directory, and appends to the first name. The second keeps the old content, with status 0.

## Cause

The link is a copy, and joins no group.

## Fix

`copied_links/unprotected_sources.rs`. The link gets a new copy of a changed source before a call on the link, before the source's rename or removal,
and at each seal once the program has opened the source for writing. A link that is open or has its own change is skipped, so another process's update stops no job.
Seals skip the other sources, since a package manager links thousands of files from a cache, which the manual suggests to exempt.

Cost, counted: six markers per such link, one lookup per open or `stat` of a staged file, and a whole copy per epoch that changes the source.
Left: [a write to the link](write-to-link-misses-unprotected-file.md).

## Test

Case `link-from-unprotected-directory-misses-write`.
