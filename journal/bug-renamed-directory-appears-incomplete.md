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

Open. The finder proposes: Build the new tree under a temporary name and publish it with one rename, and move the old
tree away in one step. SIGKILL in that time left 15 files in `restart` and 1,985 in `restart.tmp` (one trial), which a
job script sees before its `respare run` completes them.

## Test

Case `renamed-directory-appears-incomplete`, which is expected to fail.
