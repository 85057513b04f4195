# Probe error of second file system ends job

## Found by

Tester of the core, in a sweep that fails each file system call of the agent.

## Symptom

After a saved epoch, the program first writes to a second file system, such as a restart through a link `RESTART` to scratch. One call of
the agent's test of that file system fails with `EDQUOT`, `EIO` or `ESTALE`.

docs/operations.md promises that the job keeps its saved epoch, waits, and rolls back after such an error.

Expected: a rollback and status 0. Got: the job ends at once with status 2, and says
`the file system of /mnt lacks symbolic links: Disk quota exceeded`, or that it lacks hard links or renames. All its work is lost.

Frequency: every run of both variants; control 0. 4d09dfa5 has it.

## Cause

`check_operations` (crates/node/publisher/src/file_system.rs) turns every error of its `hard_link`, `symlink` and `rename` into
`UnsafeFileSystem`, which is no outage. `create_remote_staging` (remote.rs) calls it in the middle of a job.

`create_remote_staging` runs the test only if its marker is new, so a repeated call after a rollback would skip it.

## Fix

`check_operations` returns a transient error as it is, so the job waits and rolls back. A marker records each anchor that has passed,
so an interrupted test is repeated. That costs one link per anchor, and a lookup at each later use of it.

## Test

The case `probe-error-of-second-file-system-ends-job`.
