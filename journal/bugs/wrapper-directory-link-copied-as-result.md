# The program archived a link in place of its directory

## Found by

Tester of images.

## Symptom

After a restore, `cp -r $directory results` copied a symbolic link, and the script then removed the data.

## Cause

The rank's name became a link to the repeated script's directory.

## Fix

The directory itself now has the rank's name while the rank runs, and the script's new name is the link. At
the rank's exit they change places. Left: if the rank ends with `_exit`, the script keeps the link.

## Cost

None known.

## Test

The case `wrapper-directory-link-copied-as-result`.
