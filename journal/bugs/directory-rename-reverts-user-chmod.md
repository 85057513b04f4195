# Directory rename reverts user chmod

## Found by

Tester of files.

## Symptom

The job has created and published `output`. The user runs `chmod 700 output`. The program later renames it to `final`,
with `rename` or `mv`. There is no fault.

Expected: `final` has mode 700, as under mpiexec. Got: mode 755 and status 0, so other users can read the results again.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`move_tree` in crates/node/staging/src/directory_renames.rs takes the mode from the directory's working copy. Only
`serve_path_call` calls `refresh_directory_mode`, and not for the source of a rename or for the directories below it.

## Fix

`copy_up_tree` calls `refresh_directory_mode` for each directory, which now takes over the group too. See [the
design](../outside-edits-design.md).

## Cost

Counted: two lookups per directory of a renamed tree.

## Test

Case `directory-rename-reverts-user-chmod`.
