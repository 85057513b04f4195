# A working directory misses a rename in the output directory

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

With `--output-directory`, you rename a published directory that the program has created and entered. The program misses its
files, and later ones get the old name, also after a restore.

## Cause

Handles followed a rename only in a job that publishes in its launch directory.

## Fix

They also follow it if the launch directory has no entry of that name, since the rename then moves all that the program sees.

Left: a directory that exists in both. Renaming one half has no equal in a plain run.

## Cost

Counted: one lookup per `chdir` or open of a directory in such a job, and the markers of held directories.

## Test

Case `working-directory-misses-rename-in-output-directory`, with and without a restore.
