# Copied link misses write of unstaged name

## Found by

Review of a fix.

## Symptom

The program hard-links a file, and one name is in `$TMPDIR`, or moves there or back. After a write to one name it reads
the old content from the other, with status 0. The case has six such sequences.

## Cause

Only a seal looked at the unstaged members of a group, and a rename to or from an unstaged path took a file out of its
group.

## Fix

The job stops. staging/src/copied_links.rs treats both kinds of member alike: at an open, a rename and a removal.

## Cost

See [recreated-temporary-link-name-ends-job.md](recreated-temporary-link-name-ends-job.md).

## Test

Case `copied-link-misses-write-of-unstaged-name`.
