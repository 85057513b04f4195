# Take over repeats appends in first tmpdir

## Found by

Tester of Slurm.

## Symptom

Each job has its own `TMPDIR` on the shared file system, outside `/tmp` and `/var/tmp`, as with `export
TMPDIR=$SCRATCH/tmp.$SLURM_JOB_ID`. The ranks create files there with `O_APPEND`, and a second command takes the program
over. No fault.

Expected: 600 lines per rank. Got: about 605, with status 0 and no warning: the files of the steps that ran during the
copy stay, and the repeated steps append to them. If a scratch file is open instead, the job fails with status 1,
"changed from outside the job" (2 of 2).

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

The restored ranks keep the first `TMPDIR`, while the new agents keep their own (tools/cli/src/agent/joining.rs,
HOST_VARIABLES). UnstagedDirectories::new in node/staging/src/location.rs knows only the latter, so they never apply the
undo log in the first directory, and stage that directory as output from then on.

## Fix

Open. The finder proposes: Record the job's temporary directories in the launch record, and add them on every joining
agent. By reading, the same holds for `XDG_CACHE_HOME`. One `--join` spare with another `TMPDIR` gave the right result
(2 of 2), while a first agent survived. `slurm-take-over-loses-job-specific-tmpdir` is the variant on local disks.

## Test

Case `take-over-repeats-appends-in-first-tmpdir`, which is expected to fail.
