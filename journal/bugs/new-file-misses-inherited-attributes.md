# New files miss a default ACL, and the launch directory's group

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

After the user's `setfacl -d` of a directory, or `chgrp` and `chmod g+s` of the launch directory, new files had the old
permissions and group.

## Cause

A new file inherits from the working copy of its directory, which was refreshed only if the mode or the group differed,
and never for the launch directory.

## Fix

Each creation compares the default ACLs of the working copy and the published directory, and for the launch directory
the inherited group.

## Cost

Counted: two lookups and two `getxattr` calls per creation.

## Test

Case `new-file-misses-inherited-attributes`.
