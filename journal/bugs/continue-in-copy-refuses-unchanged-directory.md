# Continue in copy refuses unchanged directory

## Found by

Tester of upgrades and verify.

## Symptom

A chain has written into a directory that also exists in the launch directory. The user copies both directories with `cp
-r`, and changes nothing. The next job renames, removes, touches or `chmod`s that directory.

Expected: it succeeds, as after `cp -a`. Got: status 2 at that call, which can be the job's last step: "both the input
.../RESTART and the published file .../RESTART may have been changed". Its advice, to remove the published one, deletes
the chain's restarts.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/publisher/src/hidden_inputs.rs, record_input calls is_input_newer for directories too, which staging's
find_newer_input excludes. A directory has no fingerprint, so check_not_edited always fails.

## Fix

`record_input` does not order two directories.

## Cost

None.

## Test

Case `continue-in-copy-refuses-unchanged-directory`.
