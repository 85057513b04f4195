# An image referred to a mapped input that its epoch replaced

## Found by

Tester of images.

## Symptom

The restore failed with status 2.

## Cause

The cut identified the file without staging, so it missed the unpublished removal.

## Fix

If the program sees no file, or another revision, at that path, the image holds the pages.

## Cost

One lookup per mapped file and cut. Not measured.

## Test

The case `image-refers-to-replaced-mapped-input`.
