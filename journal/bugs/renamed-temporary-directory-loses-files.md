# Renamed temporary directory loses files

## Found by

Tester of wrappers and APIs.

## Symptom

default settings. An unmodified model, which its wrapper runs in a node-local `$TMPDIR`, writes 700 files to
`snapshot.partial` and renames that directory. Later epochs are saved, its node dies, and the wrapper copies the
directory back at the end. By reading, it takes over about 512 new entries since the last cut, as in an input tree that
a script unpacks and renames.

Expected: 700 files for each rank. Got: status 0 and no warning, with 255 of 700 files for the restored rank.

Frequency on 4d09dfa5: 3 of 3; control (100 files) 0 of 2.

## Cause

`staging/src/temporary.rs` `record_call` lists the rename's new paths before the rename happens, and then calls
`prune_absent_paths` because the list has doubled. All new paths are still absent, so all but the last 256 are dropped
with their undo entries. No later image holds those files. H1 suspected this list.

## Fix

The agent records a call before the kernel makes it, so an absent path can be about to appear. `prune_absent_paths` now drops a
path only if its last call removes it, or precedes the previous cut.

Pruning only at a cut was rejected: a loop over `mkstemp` and `unlink` would keep an undo entry per file for a whole interval, and
a wrapper before the first cut for ever.

## Cost

The paths of failed creations stay listed for up to two intervals. Not measured.

## Test

Case `renamed-temporary-directory-loses-files`.
