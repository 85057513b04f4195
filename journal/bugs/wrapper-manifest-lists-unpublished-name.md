# `wrapper-manifest-lists-unpublished-name`

## Found by

Tester of the wrapper fixes.

## Symptom and cause

- Class: WRONG (status 0). Priority: P0. REGRESSION: 0ff85c6 is right; by the code, it comes from 1c273dd. Promises: B11, G2, G3.
- Trigger: images (the default), one node kill. Wrapper: `model result.$$ && md5sum result.* > manifest`.
- Expected: the manifest names the published file. Got: it names result.NEW_PID, which never exists; the file is published as result.FIRST_PID. An index or a link that is made from a listing should be affected alike (not run).
- Cause: `apply_new_names` (staging/src/initialization/aliases.rs) shows the new name in the wrapper's listings, but publication keeps the first name.
- Frequency: 2 of 2 on e587fcc, 0 of 2 on 0ff85c6. Control (no kill): right.
- Possible fix: publish an aliased entry under its new name in the final epoch, or list the first names again (which reopens wrapper-glob-misses-aliased-names).

## Fix

The final seal searches the last epoch's links, stdout and files (their first MiB) for new names, and renames the
entries that they refer to (`initialization/final_names.rs`). If the worker's stdout, or the job's entries in that entry, its parent
or the launch directory, have the first name too, the new name becomes a symbolic link. So it does above 1 GiB,
since a rename copies published files, and for a directory with aliased entries.

Rejected: listing first names breaks `part.$$.*` and leaves `md5sum result.$$` wrong; always renaming breaks
`ln -s result.$$ latest` before the program.

Left: such a link is an entry that `mpiexec` would not leave, and a reference outside the searched text is missed.

## Cost

Only after a restore with aliases: that search, and the copy. Not measured.

## Test

The case `wrapper-manifest-lists-unpublished-name`. `wrapper-references-to-random-names-resolve` covers links, directories and stdout.
