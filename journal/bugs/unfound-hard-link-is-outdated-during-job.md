# A hard link that no search finds is outdated until the job ends

## Found by

The developer of [the fix for hard links](lost-publisher-truncates-other-links.md).

## Symptom

After the loss of the publishing node, such a link lacks the changes that the file's other names have.

## Cause

It keeps the old inode, which the lost node may still write.

## Fix

Open. Updating the old inode after each epoch was built and run, and passed the case. A publisher that was stopped just before its `write`, and continued
after that update, then left `header job_line job_line` in the link, with status 0. Without the change, that run ends with the right content.

## Cost

None.

## Test

The case `unfound-hard-link-is-outdated-during-job`, which is expected to fail.
