# A write to a link misses the unprotected file

## Found by

The list of known issues; reproduced by a developer.

## Symptom

The program links a file of an unprotected directory into the launch directory, and appends to the new name. The first keeps its content.

## Cause

The link is a copy, which [follows the file](link-from-unprotected-directory-misses-write.md) in one direction.

## Fix

Open; nothing was built. A copy back would overwrite other processes' writes, and no rollback could undo it.

## Test

Case `write-to-link-misses-unprotected-file`, which is expected to fail.
