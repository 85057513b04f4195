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

Open. The finder proposes: If the published file is gone and the program has only appended, publish the new bytes as a
new file; or roll back, so that the repeated calls see the removal. By the code, a `touch` of a flag file that a
consumer then removes ends the job in the same way.

## Test

Case `move-of-closed-log-ends-job`, which is expected to fail.
