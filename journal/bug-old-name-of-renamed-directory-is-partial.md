# The old name of a renamed directory is partial

## Found by

The list of known issues; reproduced by its fixer.

## Symptom

While the rename is published, a reader finds some of the files under the old name.

## Cause

Each old entry goes in its own step, which checks it for another process's changes.

## Fix

Open.

## Cost

None.

## Test

The case `old-name-of-renamed-directory-is-partial`, which is expected to fail.
