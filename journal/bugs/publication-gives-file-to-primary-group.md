# Publication gives file to primary group

## Found by

Tester of outside interfaces and permissions.

## Symptom

the user rewrites an own file of mode 640, or creates one in a setgid directory, whose group the user is not a member of
(a delivery directory, or a project that the user has left). No failure.

Expected: the files keep that group, as under mpiexec. Got: status 0, no warning, and the user's primary group with mode
640. All members of that group, often every user, can read them, and the intended group cannot.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/publisher/src/attributes.rs, Attributes::apply, tolerates the refused fchown and still applies the group's
permissions; copy_inherited_attributes ignores the same error for a staged directory.

## Fix

A working copy cannot get a group that the user may not give (`EPERM`, or `EINVAL` in a user namespace). The publisher then keeps
the inode of an existing file, and creates a new entry of a setgid directory in a staging directory below that one, where it
inherits the group (`publisher/src/foreign_groups.rs`).

## Cost

Such files are written twice. Until its publication the program sees its default group on such a file, and its own `chgrp` from a
foreign to that group is not published.

## Test

Case `publication-gives-file-to-primary-group`.
