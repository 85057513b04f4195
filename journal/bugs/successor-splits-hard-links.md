# A paused publisher's successor splits hard links

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

The successor replaces the file that the paused node may still write with a copy. The other link kept 7.9 of 134 MB, and
the job succeeded. 0ff85c6 splits the links too.

## Fix

Once the paused publisher has ended, the old inode gets the copy's content and its name back if it has another link, as
it already did for another writer.

For a publisher that does not return, see `lost-publisher-truncates-other-links.md`.

## Cost

One more copy of such a file.

## Test

Case `successor-splits-hard-links`.
