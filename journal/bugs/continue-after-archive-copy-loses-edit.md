# Continue after archive copy loses edit

## Found by

Tester of upgrades and verify.

## Symptom

The user changes an input, later edits the published file of that name, copies the experiment with `cp -a`, and
continues in the copy.

Expected: the job reads the edit, as in the original, or ends with status 2. Got: it reads the earlier input and
overwrites the edit, with status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/publisher/src/hidden_inputs.rs, is_input_newer compares the input's `st_ctime`, which every copy, restore, `chmod
-R` or `cp -al` renews, with the published file's modification time. find_time_reset detects no copy that keeps times.

## Fix

If the two kinds of time disagree, the published file must be unedited. See [the design](../guessed-verdicts-design.md).

## Cost

One read of that file. Status 2 also for an input with an old modification time that really is later than the edit.

## Test

Case `continue-after-archive-copy-loses-edit`.
