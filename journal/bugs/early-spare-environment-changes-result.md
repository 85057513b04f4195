# A replacement runs the ranks with its own environment

## Found by

The remainder of an earlier fix.

## Symptom

Agents with `--seeds` start before the job with different variables and umasks. After the replacement of both workers,
the results were 1704 and 998 instead of 1000 and 200, with other modes and status 0.

## Cause

An agent adopted the environment only from the launch record, which needs a shared file system and a job that has
started.

## Fix

The job state has the bootstrap node's environment, and `Entry::Start` how each worker differs from it. Every generation
gives a worker's ranks, and `--mpi-launcher`, the variables and the umask of the first worker with that index. Variables
of the host are excluded as for `--join`.

One environment for all ranks was rejected, since it would change a run without faults whose agents differ on purpose.
Sending the environment with each request to join was rejected for its traffic at a large start.

## Cost

The job state grows by one environment, which each member receives when it joins. `JobConfig`, `JobState`, `Report` and
`Entry::Start` have new fields.

## Test

Case `early-spare-environment-changes-result`.
