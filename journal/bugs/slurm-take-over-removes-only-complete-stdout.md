# Slurm take over removes only complete stdout

## Found by

Tester of Slurm.

## Symptom

The first job's batch host crashes at any time, a second job takes the program over, and the program ends there. No
`--output-directory`, as in the manual's campaign script.

Expected: the lines that `slurm-*.out` lacks are in `stdout/rank-N.log`, as the warning says. Got: status 0, and the job
directory with the logs is removed, so those lines are in no file.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/run/mod.rs, run_job: `is_directory_needed` ignores that resume_merger in run/printer.rs has started after
a gap. By reading, the gap is also forgotten at the next take-over.

## Fix

The gap is gone, by the journal of [launch-end-design.md](../launch-end-design.md). The job directory is also kept, and
named, if any earlier launch was lost or has not confirmed the delivery of its stdout. Both facts are files, so they
outlast later take-overs.

## Cost

The user removes that directory.

## Test

Case `slurm-take-over-removes-only-complete-stdout`.
