# `continue-ignores-edit-after-output-copy`

## Found by
The developer of the fix of `continue-ignores-changed-input-after-output-copy`, which caused it.

## Symptom and cause
The user changes an input, copies the output directory with `cp -r`, and edits the published file of the same name before the next job.
`--continue` reads the input. The time of the edit cannot be told from a time that the copy has set.

## Fix
A hash of each published file would read all output again at a job's end. That end now stores a fingerprint only for the files that hide
an input: the length, and up to 1 MiB a hash. A different fingerprint proves an edit, but not its time: an edit before the change of the input
leaves the same files after the copy, and must lose. So the job stops, and names both files.

That missed an input that is added later, a killed job, and an edit that keeps the length of a larger file. The seal has the checksum of every block,
so the publisher now stores a fingerprint of each whole file in one file per epoch, without reading it, and the job's end merges those. Only the
ambiguous lookup reads the file. A patched file has none unless the job's end can read it as before; the job then stops too. Keeping each block's
checksum would cover those, for about 0.03% of all bytes that were ever published. Case: `continue-misses-edit-in-output-copy`.

## Test
Case `continue-ignores-edit-after-output-copy`. It had expected the edit, which no rule can return without a wrong result for the other order.
