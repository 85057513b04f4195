# Listing misses file created after removal

## Found by

Tester of fixes.

## Symptom

No fault. The program removes `inbox/request`, and that removal is published. Within the following checkpoint interval
the user creates the name again. The program lists `inbox`, or renames it.

Expected: the listing has `request`, and the rename moves it. Got: status 0, the listing lacks it, and after the rename
it stays in the old directory, which the program cannot see (ENOENT) but which stays published. A call with the file's
path does find it.

Frequency: 4 of 4; control 0 of 1.

## Cause

the whiteout stays until a later seal evicts it. staging/src/published_entries.rs, evict_removed_entries, validates only
the working copies of the directory, and `list_entries` drops a published child that has a whiteout without
`refresh_entry`. So `copy_up_tree` never sees it. It is a remainder of listing-shows-directory-that-user-has-removed.

## Fix

A listing and a directory rename validate each published or input entry that a whiteout hides
(`reveal_recreated_entries`), as a call with its path does.

## Cost

Counted: a listing of a directory that has a working copy reads the published directory once more, and one more marker
per entry.

## Test

Case `listing-misses-file-created-after-removal`.
