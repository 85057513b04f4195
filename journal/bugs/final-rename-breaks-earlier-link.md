# `final-rename-breaks-earlier-link`

## Found by

Tester of the wrapper fixes.

## Symptom and cause

- Class: wrong result, with status 0. Promises: B11, G2, G7, O5. A regression from the fix of `wrapper-manifest-lists-unpublished-name`.
- Trigger: a wrapper links `links/latest` to its `mktemp` directory before the program, and prints that name after it. One restore.
- The directory was renamed to the repeated wrapper's name, and the link led nowhere.
- Cause: `initialization/final_names.rs` searched only three directories, and each file's first MiB, for the first name.

## Fix

The search covers every file and link that has changed below the output directory since the job's start, in full, and all ranks'
stdout. Where it would be incomplete, the entry keeps both names: after a change outside the launch directory, with an unreadable
entry, and above 1 GiB or 10,000 entries.

Rejected: always keeping both names, since a later `cat result.*` would then read each result twice.

Left: references in compressed data, in stderr, and in unprotected directories are missed.

## Cost

Only after a restore with a referenced new name: each worker reads up to 1 GiB at the job's end. Not measured. Larger jobs get the link.

## Test

The cases `final-rename-breaks-earlier-link` and `final-rename-breaks-pointer-file`.
