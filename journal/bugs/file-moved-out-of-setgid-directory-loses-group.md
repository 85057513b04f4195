# File moved out of setgid directory loses group

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

In one epoch, the program creates a file in a setgid directory of a group that you are not in, and moves it out. It gets
your default group.

## Cause

Only a file that is created in that directory can get the group, and the publisher creates it for its last name.

## Fix

Open, and not attempted.

## Cost

None.

## Test

Case `file-moved-out-of-setgid-directory-loses-group`, which is expected to fail.
