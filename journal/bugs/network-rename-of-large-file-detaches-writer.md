# On a network file system, a large rename detaches another writer

## Found by

The list of known issues; reproduced by a developer.

## Symptom

The program renames a file of over 16 MiB. A later write through another process's descriptor is lost.

## Cause

Only a file whose content one node has compared is linked to its new name, and that reading is limited.

## Fix

The working copy of a renamed large file is a link of the published one, so the new name gets that inode without a
comparison; see [the design](../large-files.md). An epoch that renames over 256 MiB of smaller files still detaches a writer.

An earlier fix dropped the limits of 16 MiB and 256 MiB. It was undone: one node would then read the restarts of all
ranks in each epoch, since a network file system never rules out a writer.

## Cost

None.

## Test

The case `network-rename-of-large-file-detaches-writer`.
