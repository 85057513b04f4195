# `--continue` hid the directory of a consumed input

## Found by
A tester of the output. The fix of `continue-resurrects-removed-input` caused it, so release 0.3.0 does not have it.

## Symptom
A job removed an input directory, and the user delivered another input below it. The next job removed only that input, and the job
after it saw no directory.

## Cause
The directory kept its tombstone while the changed input made it visible. The tombstone held again once all entries were removed.

## Fix
A job that records a changed input first removes the tombstones of that input's visible ancestors.

## Cost
One lookup per ancestor when a job first changes a new input; not measured.

## Test
The case `continue-hides-directory-of-consumed-input`.
