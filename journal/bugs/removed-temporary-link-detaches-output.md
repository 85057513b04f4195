# A descriptor of an output is detached when the program removes its temporary hard link

## Found by

Tester of the fixes.

## Symptom

A regression of 077a6130. The program links a temporary file to `result` in the launch directory, opens `result`, and removes the temporary name, as
the cleanup of a `NamedTemporaryFile` does. There is no fault, and no other process.

Promise: the results are those of `mpiexec`.

- `writer`: its next write through that descriptor ends the job with status 2, `the program has written "TMP/data" after it had made the hard link`.
- `reader`: after a `chmod` of `result`, a read-only descriptor of `result` misses all later appends to `result`. The status is 0, without a warning.

Frequency: every run. The control, which removes the name before the open, passes. The build before the fix passes both variants.

## Cause

`staging/src/copied_links/holders.rs` `follow_copied_link` redirects the open of the staged name to the unstaged holder. When that name is removed,
`copied_links.rs` `release_member` cannot transfer an unstaged inode, so the descriptor stays on the unlinked temporary file. `lost-temporary-link-discards-writes` has the same origin:
without unstaged holders for an open of a staged name, both would behave as before.

## Fix

No call is redirected to the holder any more; the other names get their copy before the call instead. Cost: the stops that docs/output.md lists.

## Test

Case `removed-temporary-link-detaches-output`.
