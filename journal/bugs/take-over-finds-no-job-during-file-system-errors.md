# Take over finds no job during file system errors

## Found by

Tester of operator's tools.

## Symptom

`--take-over` starts while the file system returns EIO for 5 s, an outage that the running job survives.

Expected: the take-over follows the outage. Got: at once status 69, "found no running job", with `--output-directory`;
otherwise status 2. Under Slurm, a full disk at its start also gave 2 (`slurm/secret-*`; 1 run). After either status,
the manual's campaign script cancels the next successor, so the run ends at the time limit.

Frequency: 4 of 4; control 0 of 1.

## Cause

`list_unfinished_jobs` (cli/src/job_directory.rs) takes every error of `check_output_directory` for "no job", as
`list_job_directories` does with `is_present`. `wait_for_running_job`, `find_job` (run/take_over.rs) and
`run_in_allocation` retry no error. `find_ending_without_job` has the same test.

## Fix

The search for jobs passes on the errors of an outage, and `--take-over` repeats it for up to the outage timeout, also while the
disk is full. See [discovery-design.md](../discovery-design.md).

## Cost

A waiting take-over holds its nodes through the outage.

## Test

Case `take-over-finds-no-job-during-file-system-errors`.
