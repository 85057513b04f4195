# `--continue` starts cold in a copy of the output that lacks `.respare`, and overwrites the restart

## Found by
Tester of the operator's tools.

## Symptom
Trigger: an experiment with `--output-directory` moves to another disk. The results are copied with `cp -a output/* NEW` or a backup that omits hidden files, and the launch
directory afterwards with `cp -r`, or is touched. It still has the initial `restart`, since the launch directory never changes. No fault.

Promise: with `--continue` "the program sees each published file, and no input that it has removed, unless you have since changed the input ... If a copy or a restore has changed the times
that tell which that is, the job ends with exit status 2" (docs/output.md). The manual does not say that a copy needs `.respare`.

Expected: segment 4, or status 2. Got: the program reads the initial input, and status 0 without any warning. The published restart of segment 3 is replaced by that of segment 1.
Without the later copy of the launch directory the published restart wins, but inputs that the program has removed, such as a cold-start flag, are back without a warning.

Frequency: every run. Control: with `.respare` the job continues correctly. 4d09dfa5 has it.

## Cause
`check_output_directory` (publisher/src/claim.rs) recognizes this state (`stdout/rank-0.log` without a claim, `UnclaimedOutput`), but accepts it with `allow_continuation`.
Without input records, `is_input_newer` (publisher/src/hidden_inputs.rs) decides by times alone, so the copied input counts as changed.

## Fix
A first claim that finds logs leaves the marker `lost-records`. The job then ends with status 2 at an input that differs from the published file, and that was
changed between that file and that claim. A `touch` selects the input.

Left: inputs that the earlier jobs have removed are visible again, since nothing records them.

## Cost
After the removal of `.respare`, an input that you have really edited needs that `touch` too.

## Test
The case `continue-without-hidden-directory-starts-cold`.
