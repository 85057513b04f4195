# Full disk during take over ends job

## Found by

Tester of operator's tools.

## Symptom

On one host, the disk fills up during the copy of `--take-over`, and is freed 3 s after the switch.

Expected: the job waits for space, and the commands exit with 75 and 0. Got: 75 and 2, "cannot write .../launcher-JOB-1:
No space left on device". The second command kills all agents directly after the switch.

Frequency: 4 of 4; control 0 of 1.

## Cause

cli/src/run/launcher.rs: `supervise_agents` propagates the error of `write_join_files` with `?`, although those files
only serve operators and joining agents.

## Fix

Open. The finder proposes: Write the join files on a thread that retries until it succeeds. Also seen under Slurm (2 of
2): 1 to 3 s of EIO at the switch ends the job with "cannot start the supervisor", which is the cause of
recovery-during-file-system-errors-ends-job with no node failure.

## Test

Case `full-disk-during-take-over-ends-job`, which is expected to fail.
