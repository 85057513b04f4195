# Brief error of library ends job

## Found by

Tester of the operator's tools.

## Symptom

A shared library of the program is on another file system than the launch directory, as the MPI and NetCDF of a site's modules are. That
returns `EIO` on all nodes for a few seconds, and one worker dies meanwhile.

Promise: docs/operations.md, "A fault of more nodes than the job can replace is an outage. The job keeps its saved epoch and waits". G11 is for a
node that lacks the program; these nodes have run it a moment before.

Expected: status 0 after the outage. Got: "error while loading shared libraries" on each node in turn. Each leaves the job, and in under a second
the status is 2: "rank 1 exited with status 127 before it started".

Frequency: 2 of 2; control 0 of 1. 4d09dfa5 has it too.

## Cause

A restore executes the program again, and the dynamic loader hides the errno: it reports `ENOENT` and exits with 127. The supervisor takes an
exit before the start for a permanent fault of the node, without a test of the paths of the job's code files, and without a delay. Keeping the errno of `exec`, for
`brief-error-of-program-file-ends-job`, does not cover this.

## Fix

After such an exit, the supervisor opens and reads the job's listed code files. If one returns an error of an outage, the job waits as for
[the program's file](brief-error-of-program-file-ends-job.md), at the same cost. An outage that ends between the loader's call and that test still costs the node, and before
the first epoch no files are listed.

## Test

Case `brief-error-of-library-ends-job`.
