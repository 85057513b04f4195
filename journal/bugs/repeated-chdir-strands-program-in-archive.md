# Repeated chdir strands program in archive

## Found by

Tester of the fixes of publication, renamed directories, locks and groups.

## Symptom

The program enters `out`, which it creates if necessary, writes a file, and returns with `chdir("..")`. Later in that epoch, the user
runs `mv out archive/`. No node fails. In a plain run, the program stays in the launch directory, whether the move comes before or after its visit.

Got: the job rolls back, and the program then runs in `archive/` for the rest of the job. Its `restart` overwrites `archive/restart`, and the
status is 0. Every time. The control renames `out` within its parent and passes. A regression of bff3f85d: the build before it and 4d09dfa5 pass.

## Cause

`find_repeated_directory` in `crates/node/staging/src/directory_changes.rs` lets the repeated `chdir` enter the directory at its new place, also
below another parent. The repeated `chdir("..")`, and any `../NAME`, then resolve to the new parent, although they have preceded the move.

## Fix

That change is undone.

## Test

Case `repeated-chdir-strands-program-in-archive`.
