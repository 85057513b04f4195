# Moved launch directory ends job

## Found by

Tester of files.

## Symptom

The user renames the launch directory while the job runs, with no fault. The program uses only relative paths.

Expected: status 0 and `result` in the renamed directory, as under mpiexec. Got: 4 rollbacks and status 1, "staging-JOB
is missing, or the launch directory was unmounted", and no result.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

The agents address the staging directory by the absolute path of the start. `check_mount` in
crates/node/staging/src/server.rs takes its absence for a lost mount, although the agent's working directory still leads
to it.

## Fix

Open: the job does not follow the directory, since plans, images and spares all have the old path. It now waits as for
an outage, asks for the old name, and continues once that is back. See [file-errors-design.md](../file-errors-design.md).

## Cost

A job whose directory stays away keeps its nodes for `--unrecoverable-timeout`.

## Test

The case `moved-launch-directory-is-not-awaited`. `moved-launch-directory-ends-job` is still expected to fail.
