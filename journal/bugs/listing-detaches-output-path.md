# A listing detached an output path from its file

## Found by

Tester of the file fixes.

## Symptom

After a listing of its directory, a `CREATE` path that the program unlinked was published, and an `APPEND` path lost
later writes through a shared mapping.

## Cause

A listing, like `stat`, attaches the segment to a working copy. That hard link outlived the segment. A copied segment
counted as unchanged by its modification time, which a write to a dirty mapped page does not update.

## Fix

The marker of a copied segment has a checksum, which folding compares. Copying every segment again would instead undo
later changes by name, and fail after a rename. The marker of a hard link says whether it has created the name. If so,
and the segment is unlinked, the working copy is removed.

For the other kinds of `unlink`, see unlink-keeps-attached-append.md. Open: a read by name can miss mapped writes
until the segment is folded.

## Cost

An attached `APPEND` is read twice more, and a job that uses output paths makes one more lookup per path call. Not
measured. The markers' format changes; they do not outlive a job.

## Test

Cases `listing-detaches-output-path` and `stat-detaches-output-path`.
