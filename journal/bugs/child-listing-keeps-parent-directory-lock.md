# Child listing keeps parent directory lock

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

A child lists new entries through the inherited descriptor of a locked directory, and unlocks that. The lock stays.

## Cause

The listing gives the child a new description, and no process can replace its parent's.

## Fix

Open, and not attempted.

## Cost

None.

## Test

Case `child-listing-keeps-parent-directory-lock`, which is expected to fail.
