# A directory on a second file system appeared as a symbolic link

## Found by

The developer of the fix for `reading-files-changes-directory-size`.

## Symptom

After a restore, a repeated `tar c /mnt/results` failed with "Cannot readlink: Invalid argument" and ended the job. It
was the user's topmost directory on that file system.

## Cause

The working copy of such a directory is on its own file system, and a symbolic link in the staging directory points to
it. `stage_directory` returned the link when it created the copy, and the copy in later calls. So an `lstat` that
caused the staging saw the link.

## Fix

`stage_directory` returns the working copy in both cases, for all its callers.

## Cost

One more lookup for each such directory in a generation; not measured.

## Test

Case `directory-on-second-file-system-appears-as-link`.
