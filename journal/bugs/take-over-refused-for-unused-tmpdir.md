# Take over refused for unused tmpdir

## Found by

Tester of fixes.

## Symptom

The first job's TMPDIR cannot be created on the second job's nodes. The program never touches TMPDIR, like most models.

Expected: the take-over succeeds, as on 4d09dfa5. Got: "cannot join the job, whose ranks keep the TMPDIR ...", and the
campaign ends at the first job's time limit. `--join`, and so --spares-on-demand, has the same check (read, not run).

Frequency: 3 of 3; control 0 of 3.

## Cause

cli/src/agent/job_directories.rs refuses without asking whether any rank has used that directory. The
start's warning appears only if the path has the job id; a prolog's `mktemp -d` name gets none, and the user learns of
it hours later.

## Fix

The first creation of an entry in `TMPDIR` leaves a marker in the staging directory. A node that cannot create that
directory is refused only with the marker, and otherwise joins with a warning.

A program that first uses `TMPDIR` after such a node has joined still gets `ENOENT` there, as on 4d09dfa5.

## Cost

One marker per job that uses `TMPDIR`.

## Test

Case `take-over-refused-for-unused-tmpdir`.
