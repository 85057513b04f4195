# Reopened outside input keeps first version

## Found by

Design review, then a tester.

## Symptom

With regions, a wrapper without an image opens a file outside the launch directory, and reads it after its program. The
user edits it in place, and a worker dies.

Expected: the edit, as without the failure, or a stop. Got: the old content and status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`find_first_version` in staging/src/initialization/outside_inputs.rs hands out a copy, and nothing moves the descriptor
back.

## Fix

If the path still leads to the first inode, and a process holds the copy, the agent overwrites the copy at the end of the repeated initialization,
and at each later seal after another edit (`initialization/outside_copies.rs`). A large input gets a copy of its own for that, since the record's copy serves later restores.

A file above 1 MiB that the job itself has changed too gets no such copy. Six variants with such a file gave no wrong result: a step's append with a reader or with
`7<>`, the wrapper's `touch` or append, and a step's `chmod` or open for writing. Each showed the current content, or stopped with the reader's name.

## Cost

Counted: one `lstat` per changed outside input and seal, and one more copy of an edited large input per worker and restore.

## Test

Case `reopened-outside-input-keeps-first-version`. It has a small, a large and a replaced file, and no longer accepts a stop.
