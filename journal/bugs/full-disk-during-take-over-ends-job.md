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

After a switch, the records for other commands are written by `write_until_success`, which repeats them on a thread
during a full disk or an outage. The agents' records under Slurm use it too.

## Cost

None.

## Test

Case `full-disk-during-take-over-ends-job`.
