# A restore failed if the job had changed the type of an existing temporary path

## Found by

A tester.

## Symptom

After a rank had replaced a directory with a file, or a symbolic link with a directory, a node failure ended the job with `File exists`.
After it had replaced a link with a new directory, the restore wrote that directory's files into the link's target, with status 0.
0ff85c6 has the first bug too; the second was not tested there.

## Cause

The undo log and the image both restored a directory with `create_dir_all`, which fails at a file or a dangling link, and follows another link.

## Fix

Both first remove an entry that is not a directory. The image also removes an empty directory at the path of a file.

## Cost

One `lstat` per restored directory or file. Not measured.

## Test

Case `temporary-type-change-ends-restore`.
