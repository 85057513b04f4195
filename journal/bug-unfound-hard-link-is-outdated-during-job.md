# A hard link that no search finds is outdated until the job ends

## Found by

The developer of [the fix for hard links](bug-lost-publisher-truncates-other-links.md).

## Symptom

After the loss of the publishing node, such a link lacks the changes that the file's other names have.

## Cause

It keeps the old inode, which the lost node may still write.

## Fix

Open. Updating that inode in each epoch would not keep the lost node from damaging it, and would write each change twice.

## Cost

None.

## Test

The case `unfound-hard-link-is-outdated-during-job`, which is expected to fail.
