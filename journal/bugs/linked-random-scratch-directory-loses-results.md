# Results behind a link to a mktemp directory are lost

## Found by

Tester of the file fixes.

## Symptom

After a node failure the script copies an empty directory, with status 0.

## Cause

From reading: writes through the staged link are staged under the first directory's name, and nothing pairs
that with the new one.

## Fix

The reset compares each repeated link with the first. Once the job has written through the link, the new target leads to
the first one, provided that this hides no file (`initialization/link_targets.rs`). An ordinary alias was tried first; it
staged the rank's direct writes too, which ended the job.

The restore of an image moves the script's own files to the first directory. Under regions, the agent does that.

## Cost

One walk of the first directory per restore. Not measured.

## Test

The case `linked-random-scratch-directory-loses-results`. `linked-scratch-directory-keeps-all-files` mixes both paths, and
`linked-scratch-directory-with-regions` uses regions.
