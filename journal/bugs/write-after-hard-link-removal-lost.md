# `write-after-hard-link-removal-lost`

## Found by

The developer of the fix for renamed hard links, with the file-operations campaign.

## Symptom and cause

The program removes or replaces one name of a hard-linked file, and then writes through a descriptor that is still open. The other
names miss that write. The removal saves the working copy as it is then, and the descriptor keeps an unlinked file.

## Fix

If the process that removes or replaces the name can still write the file, the working copy itself is renamed to the orphan, so its descriptors
follow. Each seal publishes the orphan under the private link until no process holds it. A restored rank's reopening recreates the orphan from the
private link. If the program opens another link, that name takes the orphan's inode as its working copy.

A first version did not hold such a rank until the seal, so a restore repeated a write.

The orphan is on the file system of the private link, so that this also holds on a second one (case `removed-link-on-second-file-system-loses-write`).

## Cost

While the descriptor is open, each epoch compares the whole file, and publishes it if it has changed. The image no longer holds it. Not measured.

## Test

Cases `write-after-hard-link-removal-lost` and `removed-hard-link-keeps-writes-after-restore`.
