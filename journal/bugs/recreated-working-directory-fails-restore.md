# A restore failed after the job had recreated a rank's working directory

## Found by

A tester's lead; reproduced by a developer.

## Symptom

Rank 0 removes the working directory of rank 1 and creates it again. A restore of that epoch ended the job with status 2, "another directory has
replaced it since the checkpoint". Seven variants in which the rank enters it again, the job renames it, or an earlier epoch is restored were right.

## Cause

At the cut, the kernel still had the old directory. Its publication replaced that, and the restore took this for the user's change.

## Fix

If the job has given the name another identity, `find_renamed_directory` returns that name, which the rank's calls use without a restore too.
After a removal alone, the cut is refused as before.

## Cost

One more lookup per replaced directory in a restore.

## Test

Case `recreated-working-directory-fails-restore`.
