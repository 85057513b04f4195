# A read-only directory failed the publication

## Found by
Tester of files.

## Symptom
Legal changes in a directory with mode 555 ended the job with status 1.

## Cause
Only a directory's last mode was published, and a rewrite was a rename.

## Fix
A directory of the user gets its owner's permissions before its entries change, until the job ends. A file in an unwritable
directory is rewritten in place.

## Cost
One lookup per published entry; not measured.

## Test
The case `read-only-directory-fails-publication`.
