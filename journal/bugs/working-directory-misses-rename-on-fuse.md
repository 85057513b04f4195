# A working directory misses a rename on FUSE

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

On FUSE, you rename a directory that the program has created and entered. Its later files appear under the old name.

## Cause

Without a birth time, a directory on FUSE has no persistent id: libfuse assigns a new handle once the kernel has evicted the
inode, and by default a new inode number too.

## Fix

Open, and not attempted. A descriptor that the agent holds would follow a rename on its own host only, and not across a failure.

## Cost

None.

## Test

Case `working-directory-misses-rename-on-fuse`, which is expected to fail.
