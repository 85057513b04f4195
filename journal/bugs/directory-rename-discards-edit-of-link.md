# Directory rename discards edit of link

## Found by

Tester of files.

## Symptom

The job has published the symbolic link `run/namelist`. The user edits it with `sed -i`, which replaces the link with a
regular file. The program later renames `run` to `final`. There is no fault.

Expected: `final/namelist` is the edited file, as under mpiexec. Got: it is the old link, the edited file is deleted,
and the status is 0 with no warning.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`copy_up_tree` in crates/node/staging/src/directory_renames.rs calls only `refresh_entry`, which ignores the working
copy of a link or a directory. The removal of the old name then calls `record_discard` (origins.rs), which records the
user's file as one that the program has seen.

## Fix

`copy_up_tree` looks each entry up with `find_current_entry`, as a path call does. See [the
design](../outside-edits-design.md).

## Cost

Counted: about two more lookups per entry of a renamed directory.

## Test

Case `directory-rename-discards-edit-of-link`.
