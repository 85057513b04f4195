# A file beside an append path was lost outside respare

## Found by

Journal; reproduced by a developer.

## Symptom

Under `mpiexec`, `PATH.idx` beside a shared `RESPARE_OUTPUT_APPEND` path was removed. Beside a private one it stayed under a hidden name.
docs/output.md promises that it is added to `NAME.idx`.

## Cause

Only the agent looked for such files.

## Fix

`append_siblings.rs` adds them to their names. A private path lies in the directory of its name, where a listing by each rank in each step would
be quadratic. So that is listed after its first step, after later ones only if the first had a sibling, and in `respare_finalize`. The hidden
name now has a hash of the name, so ranks with one process id on different hosts no longer share a path.

Left, by reading: a sibling that a later step introduces gets its name only at the end. A sibling whose name has a prefix before that of
the path, or a digit directly after a shared one, is not recognized.

## Cost

Two listings per rank and directory with private appends, and one more of the small shared directory per step. Not measured.

## Test

Case `append-sibling-is-lost-outside-respare`.
