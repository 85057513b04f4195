# Renamed file loses foreign group

## Found by

Tester of fixes.

## Symptom

The program renames an existing file of such a group, as a rotation of logs or restarts does, with or without a write.
No fault.

Expected: the group 3000 stays. Got: 100:640, with status 0 and no warning. It is a remainder of
publication-gives-file-to-primary-group.

Frequency: 4 of 4; control 0 of 2; 4d09dfa5 1 of 1.

## Cause

(inferred) The new name is published from the working copy, which has the default group; `keep_foreign_group` only
consults an existing entry of the same name.

## Fix

The publisher gives the new name the published inode, as it does for a file that another process holds open, and first
updates that in place if the program has changed it. Left: a file that is created in a setgid directory and moved out in one
epoch (`file-moved-out-of-setgid-directory-loses-group`), and an epoch whose journal has overflowed.

## Cost

Such a file is read once more, and its changes are written in place.

## Test

Case `renamed-file-loses-foreign-group`.
