# A restore failed after a link had replaced a temporary directory

## Found by

A tester. No release has this bug.

## Symptom

After `mv data moved; ln -s moved data` on an existing temporary directory, a node failure ended the job with `cannot restore the
temporary file .../data: File exists`.

## Cause

A cut inspected the listed `data/table` through the new link, and saved it as a file. The undo log restored the directory with `table`,
and the image had no absent entry to empty it.

## Fix

A cut saves a listed path below a link as absent, and saves no order for its directory. The agent lists only canonical paths, so a file
that the rank changes through a link is listed under its real name. This needs the fix of
restore-deletes-input-through-restored-link.md.

## Cost

An `lstat` per ancestor directory in each listing of a cut; not measured.

## Test

The case `temporary-directory-replaced-by-link-ends-restore`.
