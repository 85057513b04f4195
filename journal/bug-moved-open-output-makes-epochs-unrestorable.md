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

Open. The finder proposes: Save a held copy whose published file is gone as an unlinked file, or refuse the cut and name
the file. By the code, an own output that is open only for reading has the same gap.

## Test

Case `moved-open-output-makes-epochs-unrestorable`, which is expected to fail.
