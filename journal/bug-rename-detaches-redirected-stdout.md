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

Open. The finder proposes: Publish the rename of a file that the program has not changed as a real rename or link of the
published inode. At least keep the displaced file and fail if it has a writer. By the code, `mv job.log old.log` and any
other outside writer, such as Slurm's output file or a monitor, lose their writes in the same way.

## Test

Case `rename-detaches-redirected-stdout`, which is expected to fail.
