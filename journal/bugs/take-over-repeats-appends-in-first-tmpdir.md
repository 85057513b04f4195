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

With `--take-over` or `--join`, an agent creates the `TMPDIR` of the job's first launch, which the launch record has,
and treats it and that launch's `XDG_CACHE_HOME` as its own temporary directories. If it cannot write that `TMPDIR`, it
exits with 2 before it joins. A job whose `TMPDIR` has its Slurm id below a directory that it cannot write warns at its
start.

The agent keeps its own `TMPDIR` for its own files, because a site's epilog can remove the first one. The ranks then
lose their scratch files, as they would under `srun`; that is not detected. Translating the paths would miss static
tools.

That refusal was then [limited to jobs that have used the directory](take-over-refused-for-unused-tmpdir.md).

## Cost

An empty directory can stay on each node. Where users cannot create the first job's `TMPDIR`, spares from other jobs are
refused if the program uses it.

## Test

Case `take-over-repeats-appends-in-first-tmpdir`.
