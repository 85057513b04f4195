# Chmod of archived output hides its move

## Found by

Tester of files.

## Symptom

A consumer moves a closed, published output of over 16 KiB to an archive on the same file system, and runs chmod on the
archived file, before the next epoch. The program then opens the old name for appending.

Expected: the program starts a new file, status 0. Got: it appends to the old content, and the job ends with status 1,
"cannot open the published file chunk.txt".

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

The working copy is still a hard link of the published inode (sealed_copies.rs), so the user's chmod changes it too.
`apply_edit` in crates/node/staging/src/origins.rs takes `!origin.matches(&copy)` for an unpublished change of the
program, and keeps the copy. The sealer then makes a patch for a file that is gone.

## Fix

The working copy is gone once the file is published, and the next call forgets its origin. A sealed copy that stays
counts as unchanged in `apply_edit`. See [the design](../published-inode-design.md).

## Cost

Counted, not measured; see the design.

## Test

Case `chmod-of-archived-output-hides-its-move` and `program_sees_what_a_consumer_does_to_a_large_published_file`.
