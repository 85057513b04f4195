# The rename of one hard link makes the other name fail with `ENOENT`

## Found by

Tester of the fixes.

## Symptom

A regression of 077a6130. Rank 0 links `restart` to `archive/restart` and sets its mode. It then renames that link, or `archive`, while rank 1 on
another worker opens `restart`, which nobody changes. There is no fault, and no write.

Promise: the results are those of `mpiexec`.

Expected: each open succeeds. Got: `ENOENT`, so a model would take its restart for absent. `stat` has failed in the same way in a job that rotates restarts.

Frequency: it is a race, which the case repeats up to 2,000 times; it showed in both variants of each run, within a second. The control, without the `chmod`,
has no holder. The build before the fix passes.

## Cause

By reading: `staging/src/copied_links/holders.rs` `follow_copied_link` replaces the call's name by that of the holder, without a lock that excludes another worker's rename. The
holder's working copy can move before the lookup, or between the reply and the rank's own system call.

## Fix

No call is redirected to the holder any more; the other names get their copy before the call instead. Cost: the stops that docs/output.md lists.

## Test

Case `renamed-hard-link-hides-other-name`.
