# A rollback repeated what a child had appended during its startup

## Found by

A tester.

## Symptom

With `system("tool 2>> $TMPDIR/log")`, the lines of a library's constructor or of the dynamic loader were there twice after a node
failure, with status 0. 0ff85c6 does not have this bug.

## Cause

That code runs before the preloaded library redirects glibc's writes, so the undo took its bytes for another process's. Commit af609e36
had removed the rule that the logs prove nothing if a process opens the file and records no write.

## Fix

That commit is reverted.

Left, by the code: such lines are repeated if the process that has opened the file also has a recorded write.

## Cost

temporary-files.md and temporary-files.md are open again.

## Test

Case `startup-appends-of-child-repeated`.
