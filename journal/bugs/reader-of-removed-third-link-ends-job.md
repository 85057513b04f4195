# The reader of a removed third link makes a write end the job

## Found by

Tester of the fixes to ranks and hard links.

## Symptom

A file of the job has three names. The program opens and reads one, removes it, and appends to another before it closes that descriptor, which
it never reads again. There is no fault.

Promise: the results of a plain run. docs/output.md ends a job if "another name is open", but the open name no longer exists.

Expected: status 0. Got: status 1, "the program has written "third" after it had made the hard link between that and "first"". The program
has never opened `first` after the links.

Frequency: every run. The control, which closes the descriptor first, passes. The build before dafd9cca passes; 4d09dfa5 fails.

## Cause

`staging/src/copied_links.rs` `release_member` now gives a mere reader's copy to the first remaining name. That name then counts as open, so
`update_mirror` refuses the write to the third. With two names, the write goes to that copy, and is right. The refusal does prevent a stale later read.

## Fix

A mere reader's copy goes to a remaining name only if that is the only one. With more, the behavior is that before dafd9cca, and
[the reader misses later writes](reader-of-removed-third-link-misses-write.md).

## Test

Case `reader-of-removed-third-link-ends-job`.
