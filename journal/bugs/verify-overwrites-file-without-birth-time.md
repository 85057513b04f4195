# Verify overwrites file without birth time

## Found by

Tester of upgrades and verify.

## Symptom

An unprotected directory has no birth times (ramfs here; NFS 3). During `respare verify`, `cp -al` links an earlier
result, which a run then overwrites.

Expected: its content returns. Got: the file and its backup link have the run's content, and no copy of the earlier one
exists.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/staging/src/originals.rs, is_newer_than_store takes a file with a later `st_ctime` and no birth time for a new one.

## Fix

Without a birth time, a file counts as the user's if its modification time precedes the store, unless a run has created its name.
Those names get a marker, since `cp -p` and `tar` give new files old times.

## Cost

One marker per new name on such a file system. Counted.

## Test

Case `verify-overwrites-file-without-birth-time`.
