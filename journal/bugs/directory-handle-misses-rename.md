# A working directory or descriptor missed its directory's rename

## Found by

Tester of files.

## Symptom

After `mv current previous; mkdir current`, relative paths led into the new `current`.

## Cause

A rename moves the entries, and a path was resolved from the handle's old kernel path.

## Fix

Each directory rename is logged (`directory_handles.rs`). A worker reads the log before a call that can use or return a
handle, and gives the directories that its processes then hold their new names, by inode. Markers by inode number alone
would fail, since ext4 gives the next `mkdir` the same number. `getcwd` asks the agent outside the launch directory
itself.

## Cost

One more lookup for a read-only open, a chdir, and a relative path in a subdirectory; not measured.

## Test

Case `directory-handle-misses-rename`.
