# The user's replacement of one hard link overwrites the other name

## Found by

Tester of the fixes.

## Symptom

A regression of 077a6130. The program writes `first`, links it to `second` and sets the mode of `second`. After the publication the user replaces
`second` with `sed -i` (or an editor), which splits the link in a plain run. The program reads both names and sets the mode of `first`. There is no fault.

Promise: the published files are those of `mpiexec`.

Expected: `first` keeps `result`. Got: status 0, and `first` has the user's `edited`, both for the program and on disk. The program's own bytes are gone. The user's
`second` also gets the mode that was meant for `first`.

Frequency: every run. The control, without the edit, passes. The build before the fix stopped the job with status 1, and kept both files.

## Cause

By reading: `staging/src/copied_links/holders.rs` `find_group_holder` checks `has_known_state` only for a holder without a working copy. A holder whose
working copy has taken over the user's file keeps its identity and counts as valid. The change of `first` is redirected to it, and `update_mirror` copies it over `first`.
A name that another process has replaced should leave its group, which would also fix `chmod-after-replaced-hard-link-ends-job`.

## Fix

No call is redirected to the holder any more; the other names get their copy before the call instead. A holder whose working copy is that of an
unknown published file no longer counts. The seal of an unwritten name ignores a name that has changed. Cost: the stops that docs/output.md lists.

## Test

Case `replaced-hard-link-overwrites-other-name`.
It also shows without `chmod`: the program appends to `second`, the user runs `rm second; echo mine > second`, and the program reads `second` and
appends to `first`. Both files then start with `mine`.
