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

Open. The finder proposes: Resolve the job's paths through the agent's working directory when a generation starts, or
wait as for an outage, with a message that asks for the old name. At least document the limit.

## Test

Case `moved-launch-directory-ends-job`, which is expected to fail.
