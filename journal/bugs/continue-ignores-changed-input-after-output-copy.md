# A copy of the output directory hid a changed input

## Found by
A tester of the output.

## Symptom
The user changed an input, and restored the output directory with `cp -r`. `--continue` read the published file.

## Cause
The copy's modification time looked like a later edit of the published file.

## Fix
A claim stores its own modification time, so a copy that resets times is detected. For a published file that is older than the
first job after that copy, an input with new content wins, unless it was changed after the copy and before that file. If a job has recorded
the changed input but has not replaced the published file, its end leaves a marker that says so without a time.

Left: an edit of the published file between such a copy and the next job cannot be told from the copy, so an input that was changed
before the copy wins over it. Before this fix the edit won. A copy is not detected if only release 0.3.0 has used the directory.

## Cost
Two more numbers in a claim, which earlier releases ignore. A lookup of a published name whose input is older and has no matching
record reads the claims. Not measured.

## Test
The case `continue-ignores-changed-input-after-output-copy`.
