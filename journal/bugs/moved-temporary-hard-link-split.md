# A hard link that is moved in from a temporary directory becomes a separate file

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program renames one of two links to an output name, and rewrites it. The other link keeps the old content, with status 0.

## Cause

The staged file is a copy, and the temporary link is not staged with it.

## Fix

The job ends before the first write that the other name would miss; `split_links.rs`. A rename records the names of both sides in the staging
directory. The staged side is known by its identity, which survives renames, publications and rollbacks.

| Option | Finding |
|---|---|
| Keep the inode as the working copy | A lost step's write would reach the other link for good, and publication would still split them. |
| Fail the rename with `EXDEV`, or stop there | A program that only moves the file works today. |
| Stage the other temporary names too | It would be exact, but an image and the undo log already own those names, and the publishing node can lack the directory. Not built. |
| Stop when either name is opened for writing | Fortran opens its inputs in that way. |
| **The same, but an open with `O_RDWR` gets a read-only descriptor, whose first failed write stops the job** | Chosen. Unstaged inputs already use that. |

It also stops a program that writes one name and later removes the other without reading it. Left: a file that is open for writing at the
rename is not copied and not recorded, and neither is a later rename of a directory that holds a recorded staged name.

The first version knew the unstaged names only by path, from a search below the source's directory. A write through a name elsewhere, a new link or a renamed
directory was missed, and the removal of a name elsewhere did not end the stop. The original's inode number and creation time now identify such a name when a call uses it.

It needs a temporary directory on the file system of the output. Otherwise the rename fails with `EXDEV`, as in a plain run.

## Test

The case `moved-temporary-hard-link-split`, and `temporary_files.rs` of the service's tests.
