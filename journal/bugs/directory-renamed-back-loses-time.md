# A directory that a rollback renamed back lost its modification time

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program moved a temporary directory into the launch directory, and a node failed. After the repeated rename the directory had a
new time.

## Cause

The rollback created the old directory anew, and moved its entries back.

## Fix

The copy in `imports/` has the time from before the rename, which the rollback applies once all entries have returned.

## Cost

One `utimensat` per imported directory; unmeasured.

## Test

The case `directory-renamed-back-loses-time`.
