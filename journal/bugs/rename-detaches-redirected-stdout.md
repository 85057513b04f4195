# Rename detaches redirected stdout

## Found by

Tester of files.

## Symptom

`respare run -- model > current/job.log`, with no fault. The program renames its output directory `current` to `year1`,
and then prints its result.

Expected: `year1/job.log` has all of stdout, as under mpiexec. Got: status 0, no warning, and the log lacks the result.
The job directory with the ranks' logs is removed as usual, so the text is nowhere.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

A rename is published as a copy under the new name and a removal of the old one. `remove_entry` in
crates/node/publisher/src/change_writer.rs calls `displace_file` with `has_old_writer = None`, so it unlinks a file that
another process holds open for writing, and later writes go to the unlinked inode.

## Fix

The publisher links the published inode to its new name if another process may have it open for writing, and the program
has not changed it. See [the design](../published-inode-design.md).

## Cost

Counted: one read of such a file on worker 0; on a network file system at most 256 MiB per epoch.

## Test

Case `rename-detaches-redirected-stdout`, `appender_follows_the_rename_of_a_published_file` and
`line_that_is_appended_before_the_publication_of_a_rename_is_kept`.
