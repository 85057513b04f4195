# A link from an unprotected directory misses writes

## Found by

The list of known issues.

## Symptom

The program links a file of an unprotected directory into the launch directory, and appends to the first name. The second keeps the old content, with status 0.

## Cause

The link is a copy, and joins no group.

## Fix

Open, and not attempted. The agent does not see the opens of such a file, and no rollback undoes its writes, so it cannot be a holder. A comparison would end jobs whose
file another process updates.

## Test

The case `link-from-unprotected-directory-misses-write`, which is expected to fail.
