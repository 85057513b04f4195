# Publication dropped ACLs

## Found by
Tester of files.

## Symptom
A file lost its ACL, and the mask became the owning group's permission.

## Cause
Copies and sealed changes had only the mode, and new entries were made in a directory with another default ACL.

## Fix
POSIX ACLs and `user.*` attributes go through working copies and sealed changes. A rewritten file whose attributes or owner differ
is updated in place. Plans have a new format; those of 0.3.0 are still read.

Left: NFS 4 ACLs are not copied, and another user's file that the program renames becomes the job user's.

## Cost
A `listxattr` per copied, sealed or created file; not measured.

## Test
The case `acl-dropped-on-publication`.
