# Join adopts environment of other user

## Found by

Tester of operator's tools.

## Symptom

Two users of one group share a sticky launch directory. The first makes their job directory readable for the group. The
second runs `respare agent --join` there, for another program.

Expected: the agent ignores the other user's job. Got: it adopts that job's environment, and a child process loads the
first user's `LD_PRELOAD` library with the second user's id, before the job refuses the agent for its program.

Frequency: 4 of 4; control 0 of 1.

## Cause

`find_job_directory` and `list_unfinished_jobs` (cli/src/job_directory.rs) do not check the owner, and `adopt_launch`
precedes admission. By the code, `--take-over` does the same, and root needs no opened directory.

## Fix

Open. The finder proposes: Skip job directories for which `has_other_owner` holds, and refuse another user's launch
record also under `--output-directory`.

## Test

Case `join-adopts-environment-of-other-user`, which is expected to fail.
