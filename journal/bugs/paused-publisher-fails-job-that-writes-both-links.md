# `paused-publisher-fails-job-that-writes-both-links`

## Found by

A tester of the fix of `successor-splits-hard-links`.

## Symptom

If the program appends through both hard links of a file and the publishing node pauses, the job ends with status 1 and a
false "was changed from outside the job". Release 0.3.0 fails too.

## Cause

From reading: after `detach_file`, the restored rank treats the names as two files, and `check_displaced_files` takes the
job's own appends to the displaced inode for another process's.

## Fix

That of `lost-publisher-truncates-other-links.md`: both names get the copy, so they stay one file.

## Cost

See there.

## Test

Case `paused-publisher-fails-job-that-writes-both-links`.
