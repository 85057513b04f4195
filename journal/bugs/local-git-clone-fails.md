# Local git clone fails

## Found by

Tester of files.

## Symptom

The program runs `git clone configuration copy` on a local repository, with no fault.

Expected: the clone, as under mpiexec. Got: "fatal: hardlink different from source", git's status 128 and no clone; the
job's status is 0 if the script goes on.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`move_or_link` in crates/node/staging/src/path_calls.rs makes a link as a copy with a new identity, and git compares the
inode numbers of both names after `link`.

## Fix

A copied link gets the identity of its source. The source keeps its number when the publisher reserves that for the
link, since `derive_identity` recognizes it by its member marker.

## Cost

Counted: one marker per link, and one lookup per inspection of a file that the job has not changed.

## Test

Case `local-git-clone-fails`.
