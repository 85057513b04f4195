# Reading a file changed its directory's times

## Found by

Tester of files.

## Symptom

`tar` reported "file changed as we read it" for a directory of the job's own files.

## Cause

Making or evicting a working copy changes the times of the staged directory, which `stat` showed.

## Fix

The first such change saves the visible times in a marker, which `stat` shows until the program changes the directory.
Resetting the times cannot work, since `tar` compares the change time.

## Cost

One more file server operation for each change and each stat of a subdirectory, and one request for an fstat of a
directory; not measured.

## Test

Case `read-changes-directory-time`.
