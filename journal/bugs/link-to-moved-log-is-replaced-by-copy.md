# Link to moved log is replaced by copy

## Found by

Tester of the clients.

## Symptom

The program appends to a closed log (or rewrites a file). Before the next epoch the user runs `mv log archive/log; ln -s
archive/log log`, as one does to free a quota, or as an HSM or git-annex does. No fault.

Expected: the link stays and `archive/log` has both lines. Got: status 0, no warning; the user's link is destroyed,
`log` is a regular file with all lines again, and `archive/log` lacks the new line and all later ones.

Frequency: 3 of 3; control 0 of 1.

## Cause

the seal treats the link as "no previous file" (`find_lower(..).filter(is_file)` in `seal_file`) and seals a `Replace`;
`check_published_base` (staging/src/vanished_copies.rs) asks `find_lower(name).is_none()`, which the link makes false;
the publisher replaces the link without a conflict.

## Fix

The seal counts a published entry of another type as a lost base, also after a truncating open, so the job rolls back.
See [outside-edits-design.md](../outside-edits-design.md).

## Cost

A rollback per such move. Counted: two lookups per file that a seal replaces whole.

## Test

Case `link-to-moved-log-is-replaced-by-copy`.
