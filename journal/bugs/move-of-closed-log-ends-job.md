# Move of closed log ends job

## Found by

Tester of files.

## Symptom

The program opens, appends to and closes `log` in each step. The user rotates it with `mv log log.1`, while it is closed
and has appends since the last epoch.

Expected: status 0, and every line once in `log.1` and `log`, as under mpiexec. Got: status 1, "cannot open the
published file .../log: No such file or directory"; only 10 of 30 lines are published.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`apply_edit` in crates/node/staging/src/origins.rs keeps a changed working copy whose original is gone, the sealer makes
a patch, and `patch_file` (publisher/src/patch_writer.rs) fails on the missing file.

## Fix

The seal fails its round if a change builds on a published file that is gone or empty, so the job rolls back, and the
repeated calls start a new log. A move between the seal and its publication still ends the job. See [the
design](../outside-edits-design.md).

## Cost

The work since the last saved epoch, per move. Counted: one or two lookups per patched file and seal.

## Test

Case `move-of-closed-log-ends-job` and `rotation_of_a_log_with_unsaved_lines_fails_only_the_generation`.
