# An emptied log got zeros after a full disk

## Found by

Tester of fixes.

## Symptom

Stdout was appended to a file whose disk filled up within a batch, and the user copied that file away and emptied it. It
then had the rest of the batch, zeros, and the first part again, with status 0.

## Cause

The fix of [full-disk-ends-redirected-stdout](full-disk-ends-redirected-stdout.md) wrote all parts again at their
offsets after any error, although a local file system had dropped nothing, and the file had shrunk.

## Fix

Parts are written again only after a failed sync, or after any error on NFS, and before the rest of the batch. If the
file ends before a part, the whole batch is appended instead.

## Cost

On NFS, a log that is emptied during the outage can repeat the start of one batch.

## Test

Case `emptied-log-gets-zeros-after-full-disk`, and the unit test
`dropped_parts_are_written_again_unless_the_file_was_emptied`.
