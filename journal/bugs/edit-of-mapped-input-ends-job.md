# An edit of a mapped input ends the job

## Found by
The review of [weakened tests](../weakened-tests.md).

## Symptom
The program opens an input with `O_RDWR` and maps it with `MAP_SHARED`. The user edits the file. Under `mpiexec` the program reads the
edit; under respare the job ends with status 2.

## Cause
The mapping is one of the job's copy. [The earlier fix](mapping-misses-user-edit.md) detects the edit and stops the job.

## Fix
The job rolls back instead. The last seal has found no edit, so all loads that can have missed it are repeated, on a new copy.
A refresh before each call was rejected: a program that learns of the edit from an unstaged file would read old bytes unnoticed.
The job still ends if the edit cannot be told from a replacement of the file.

## Cost
One rollback per edit.

## Test
The case `edit-of-mapped-input-ends-job`. `mapping-misses-user-edit` required the stop, and now requires the new content and the message.
