# Renamed directory appears incomplete

## Found by

Tester of files.

## Symptom

The program completes a restart in `restart.tmp/`, and renames that directory to `restart`. A consumer moves `restart`
to its archive as soon as that name exists. There is no fault, and no limit of the manual's table is reached.

Expected: the archive has all 2,000 files, as under mpiexec. Got: it has a few of them (4 in the first run); the job
creates `restart` again for the others, and ends with status 0 and no warning.

Frequency on 4d09dfa5: 5 of 5; control 0 of 4.

## Cause

`move_tree` in crates/node/staging/src/directory_renames.rs records a directory's rename as a new directory and one move
per entry, and `apply_replay` (publisher/src/replay_writer.rs) publishes each as its own step. The new name is therefore
visible while it is incomplete, and the old one is emptied file by file.

## Fix

The publisher builds the new tree in its work directory, and gives it its name with one rename. The old name is still
emptied entry by entry. See [the design](../published-inode-design.md).

## Cost

Counted: three marker calls per renamed directory, and one sync on a second file system.

## Test

Case `renamed-directory-appears-incomplete`, `renamed_directory_appears_complete_and_once` and
`renamed_directory_appears_complete_in_an_epoch_without_a_replay`.
