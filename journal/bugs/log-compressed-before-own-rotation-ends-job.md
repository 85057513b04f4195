# Log compressed before own rotation ends job

## Found by

Tester of the fixes of publication, renamed directories, locks and groups.

## Symptom

The user compresses a closed log between a checkpoint and its publication. Before that publication ends, the program renames the log,
truncates it or removes it. docs/output.md promises that the log starts again, or that the job rolls back.

Expected: status 0, and each line once. Got: status 1 with "was changed from outside the job", about the file that respare has just started again.
`log.1` has already been published with the lines of `log.gz` and of the new `log`. Every time. The control only appends and passes.
The build before 7ad1d820 and 4d09dfa5 end the job too, without the duplicates.

## Cause

`check_published_base` in `crates/node/staging/src/vanished_copies.rs` asks `has_restarted_log` only for a `Patch`. After a rename,
truncation or removal, the seal accepts the outdated working copy, and the publisher does not know the restarted file.

## Fix

The seal of a renamed, truncated or removed name also rolls the job back if its log was started again, and is shorter than the working copy's origin.

## Cost

Two marker lookups per replaced or removed name and seal; not measured.

## Test

Case `log-compressed-before-own-rotation-ends-job`.
