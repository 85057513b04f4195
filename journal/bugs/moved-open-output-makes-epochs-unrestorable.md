# Moved open output makes epochs unrestorable

## Found by

Tester of files.

## Symptom

The program has finished and flushed `history`, but leaves it open. The user moves the published file to an archive
(`rm` has the same result). The job saves further epochs with no warning, and one worker is then killed.

Expected: a recovery and status 0, as without the kill; or else the documented stop at the first checkpoint. Got: status
2, "cannot restore descriptor 3: .../files/history: No such file or directory". No epoch since the move could have been
restored.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`check_held_copy` in crates/node/staging/src/origins.rs accepts a held copy whose original is gone (`original: None`),
while the image still refers to that file by its name, and a new generation copies it from the published one.

## Fix

Each worker's record lists its held names. Before a new generation lets the earlier ones be removed, it copies the
working copy of each such name that no longer exists, and the restore opens that nameless copy. A write to it ends the
job, as one before the failure does. See [the design](../open-descriptors-design.md).

The first attempt made the copy when the restore opened the path. By then the first round of the new generation had
ended, and the earlier generation was being removed.

## Cost

Counted: one lookup per held name and recovery, one listing per seal after a recovery, and the space of the copy until
the job ends.

## Test

Case `moved-open-output-makes-epochs-unrestorable`, which now requires two recoveries instead of accepting a stop, and
`write_to_a_held_file_that_was_moved_ends_the_job`.
