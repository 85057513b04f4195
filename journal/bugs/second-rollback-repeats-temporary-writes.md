# A second rollback to one epoch repeated writes to a temporary file

## Found by

A tester. No release has this bug.

## Symptom

A rank held a temporary file both with and without `O_APPEND`. After two rollbacks to the same epoch, the file had the second
generation's lost writes too, with status 0.

## Cause

A restore opens and maps files without a call on their paths. Until the rank's next cut, the agent did not know of a descriptor without
`O_APPEND`, so the undo took its writes for another process's. Commit af609e36 had closed that gap, and e670fb2d reverted this part
together with the trapping of inline writes.

## Fix

The agent again lists the rank's descriptors and mappings after a restore, as at a cut. The rest of the revert stays: the filters, and
the record of an `open`, which startup-appends-of-child-repeated.md needs.

## Cost

One more call to the agent in the restore of a rank with temporary files; not measured.

## Test

The case `second-rollback-repeats-temporary-writes`.
