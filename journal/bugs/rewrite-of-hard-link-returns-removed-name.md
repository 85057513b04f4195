# A rewrite of one hard link brings back the name that the user has removed

## Found by

Tester of the fixes.

## Symptom

A regression of 077a6130. The program links `first` to `second` and sets the mode of `second`. In a later epoch it rewrites `first`. Before the next
checkpoint, the user removes `second`. There is no fault.

Promise: the published files are those of `mpiexec`. The program never uses the name `second` after that publication, so no order of the two has it.

Expected: only `first`. Got: `second` too, with status 0.

Frequency: every run; the removal must come within the interval of 3 s. The control passes, and so does the build before the fix.

## Cause

`staging/src/copied_links/holders.rs` `follow_copied_link` turns the open of `first` into one of the holder `second`. The seal then has a rewrite of
`second`, which overrides an earlier removal.

## Fix

No call is redirected to the holder any more; the other names get their copy before the call instead. Cost: the stops that docs/output.md lists.

## Test

Case `rewrite-of-hard-link-returns-removed-name`.
