# A duplicated descriptor kept a released `flock`

## Found by
Tester of the lock fixes.

## Symptom
After a write to a locked input, `LOCK_UN` did not release the lock. Release 0.3.0 lost the lock at the write instead.

## Cause
Each duplicate got its own description of the working copy, and only the first got the lock.

## Fix
Duplicates move to one description, so they also keep a common offset.

## Cost
Five system calls for each pair of moved descriptors; not measured.

## Test
The case `duplicated-descriptor-keeps-released-flock`.
