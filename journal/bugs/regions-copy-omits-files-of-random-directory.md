# With regions, the copy of a directory from `mktemp` omits files

## Found by

The list of known issues; reproduced by a developer.

## Symptom

After a restore the copy has only the last of five files, with status 0. Without a failure the job stops.

## Cause

The [placeholders](regions-listing-omits-lost-temporary-files.md) have the paths of the first directory.

## Fix

Open; nothing was built. Nothing relates the repeated `mktemp` to the first. A placeholder in a guessed directory would stop a correct copy of that.

## Test

Case `regions-copy-omits-files-of-random-directory`, which is expected to fail.
