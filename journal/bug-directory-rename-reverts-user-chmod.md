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

Open. The finder proposes: Call `refresh_directory_mode` for each directory in `copy_up_tree`. A group that the user had
set on the directory was lost too, even after a `stat`, and so was `chmod 600` of an open log that the program then
renamed (one trial each).

## Test

Case `directory-rename-reverts-user-chmod`, which is expected to fail.
