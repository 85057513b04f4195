# Moved scratch directory ends job

## Found by

Tester of files.

## Symptom

`scratch` links to another user's project directory on a second file system, in which the user owns `year1` and `year2`.
Once `year1` is complete and published, the user moves it (`rm -r` has the same result). The program then writes in
`year2`.

Expected: status 0 with the files of `year2`. Got: status 1, "cannot create .../year1/.respare-JOB/.../work-...: No such
file or directory", and `year2` stays unpublished.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

`create_remote_directory` (staging/src/outside.rs) puts `.respare-JOB` into the outermost directory that the user owns,
here `year1`. `find_or_create_staging` (publisher/src/remote.rs) takes the first staging directory on the mount in the
order of a hash, even if it has gone, since `find_mount` falls back to the nearest ancestor that exists.

## Fix

`list_remote_stagings` omits a staging directory that is absent while its file system is mounted, so the next one is
used or created. Creating an absent one again was rejected, since below a lost mount that stages on the local disk. The
moved directory still has its `.respare-JOB`. See [file-errors-design.md](../file-errors-design.md).

## Cost

One marker per remote staging directory, and one lookup for each when they are listed.

## Test

The case `moved-scratch-directory-ends-job`.
