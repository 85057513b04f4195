# A repeated mkdir lost the directory's group

## Found by

Tester of the C, Fortran and Rust APIs.

## Symptom

Files that were written after a recovery had the user's primary group.

## Cause

The repeated `mkdir` of an existing directory made a new working copy without inherited attributes.

## Fix

That call now fails with EEXIST, as it did at first. The reset also gives each staged directory the
attributes of the published one.

## Cost

None known.

## Test

The case `reinitialization-directory-loses-group`.
