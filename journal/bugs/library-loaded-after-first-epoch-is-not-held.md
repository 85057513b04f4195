# A library that was loaded after the first epoch was not held

## Found by

A tester, as a lead; reproduced by a developer.

## Symptom

A rank loads a plugin in a step. The user rebuilds it, and a node dies before the next epoch. The job ended with status 2,
"differs from the file that the saved process had mapped".

## Cause

The agents hold only the files of the first epoch.

## Fix

An image holds a copy of each library that the user owns and that its first image did not map, up to 16 MiB per process and
outside the system's directories. A restore maps the file if it is unchanged, and otherwise a memfd of the copy
(`memory/mapped_file.rs`).

Left: larger libraries, those of other users, and a wrapper's program that starts after the first epoch.

## Cost

Up to 16 MiB more in each image of such a rank, read at each cut. Counted, not measured.

## Test

Case `library-loaded-after-first-epoch-is-not-held`.
