# On a network file system, a large rename detaches another writer

## Found by

The list of known issues; reproduced by its fixer.

## Symptom

The program renames a file of over 16 MiB. A later write through another process's descriptor is lost.

## Cause

Only a file whose content one node has compared is linked to its new name, and that reading is limited.

## Fix

Open.

## Cost

None.

## Test

The case `network-rename-of-large-file-detaches-writer`, which is expected to fail.
