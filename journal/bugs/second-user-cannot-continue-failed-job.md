# A second user could not continue a failed job

## Found by
Tester of the operator's tools.

## Symptom
In a group's output directory, `--continue` failed after another user's job was interrupted or killed. Release 0.3.0 was not affected.

## Cause
The fix of `world-readable-sealed-content.md` made `unpublished` and the staging directory private. The next job moved the first to
another parent, which needs write permission on it, and read the plans in the second.

## Fix
`unpublished` is renamed within its parent, through a path that fails once the staging directory is retired. In an output directory whose
`.respare` the group may write, the group also gets the staging directory, until the job seals a file that the group may not read.

Left: only its own user can continue a killed job that has written such a file, or to another file system.

## Cost
In such a directory, one `stat` for each ancestor of a sealed file; not measured.

## Test
The case `second-user-cannot-continue-failed-job`, and `group_loses_the_staging_directory_before_a_private_file_is_sealed`.
