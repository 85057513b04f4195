# User chmod of read only directory is missed

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program makes a directory read-only, and you run `chmod u+w` on it.

## Cause

The job publishes all of the owner's permissions until its end, so that call changes no mode.

## Fix

Open. Publishing the strict mode would show it, but a publisher that adds the permission for its steps could then not be
told from the user after a crash.

## Cost

None.

## Test

Case `user-chmod-of-read-only-directory-is-missed`, which is expected to fail.
