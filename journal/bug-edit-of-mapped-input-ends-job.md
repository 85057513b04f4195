# An edit of a mapped input ends the job

## Found by
The review of [weakened tests](weakened-tests.md).

## Symptom
The program opens an input with `O_RDWR` and maps it with `MAP_SHARED`. The user edits the file. Under `mpiexec` the program reads the
edit; under respare the job ends with status 2.

## Cause
The mapping is one of the job's copy. [The earlier fix](bug-mapping-misses-user-edit.md) detects the edit and stops the job.

## Fix
Open, and not attempted.

## Test
The case `edit-of-mapped-input-ends-job`, which is expected to fail. It is the form that `mapping-misses-user-edit` had before 473bb7bf.
