# A chmod of another user's file succeeds

## Found by

Tester of outside interfaces and permissions.

## Symptom

`chmod`, `chgrp` and `utime` with explicit times succeeded on another user's file or directory, and the program then saw
the changed mode. A plain run gets `EPERM`.

## Cause

The call is made on the working copy, which belongs to the job's user.

## Fix

The preloaded library marks the changes that need the owner (`OWNER_CHANGE_FLAG`), and the agent refuses them if the
published entry is another user's. The owner of the staging directory counts as the user, for a file server that maps
ids.

## Cost

Counted: one lookup per such call.

## Test

Case `chmod-of-foreign-file-succeeds`.
