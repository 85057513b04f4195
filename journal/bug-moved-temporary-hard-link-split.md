# A hard link that is moved in from a temporary directory becomes a separate file

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program renames one of two links to an output name, and rewrites it. The other link keeps the old content, with status 0.

## Cause

The staged file is a copy, and the temporary link is not staged with it.

## Fix

Open. The job warns at the rename. These options were weighed, and none was built:

- Keep the inode as the working copy. A lost step's write would reach the other link for good, and publication would still split them.
- Fail the rename with `EXDEV`, or stop there. A program that only moves the file works today.
- Stop when either name is opened for writing. Fortran opens its inputs in that way, so this too stops programs that work.
- Stop at the first real write. A seal sees that of the staged name, but nothing records every write to the temporary one.

It needs a temporary directory on the file system of the output. Otherwise the rename fails with `EXDEV`, as in a plain run.

## Test

The case `moved-temporary-hard-link-split`, which is expected to fail.
