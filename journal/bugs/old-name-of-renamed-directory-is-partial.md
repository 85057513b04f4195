# The old name of a renamed directory is partial

## Found by

The list of known issues; reproduced by a developer.

## Symptom

While the rename is published, a reader finds some of the files under the old name.

## Cause

Each old entry goes in its own step, which checks it for another process's changes.

## Fix

Open. Removing the old directory with one rename, at the first of its steps, was built and run, and passed the case. It deleted a file that the user had
put there between the checkpoint and its publication, which the single steps keep. Checking the tree before that rename would only narrow this race; it was not built.

## Cost

None.

## Test

The case `old-name-of-renamed-directory-is-partial`, which is expected to fail.
