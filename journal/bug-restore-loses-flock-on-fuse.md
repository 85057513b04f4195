# A restore loses an `flock` on FUSE

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

On a FUSE file system that implements `flock` itself, a rank holds a lock across a restore. Another process then gets that lock
too.

## Cause

An image takes its locks from `fdinfo`, which lists none of such a server.

## Fix

Open, and not attempted. The cut would have to ask the agent for the locks of each descriptor.

## Cost

None.

## Test

Case `restore-loses-flock-on-fuse`, which is expected to fail.
