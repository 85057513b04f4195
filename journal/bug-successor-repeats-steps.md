# A successor repeated steps, and a fenced node recreated a staging directory

## Found by
Review of the code.

## Symptom
Found by reading: a file that a consumer had moved could appear again, and `.respare-JOB` could stay after the job.

## Cause
The marker advanced only when a name changed twice. Missing ancestors were created up to the root.

## Fix
The marker advances after each step. Only `create_remote_staging` creates a remote staging directory, and it removes it if the job
has ended meanwhile.

## Cost
See `bug-consumer-move-fails-publication.md`.

## Test
`successor_does_not_recreate_a_file_that_a_consumer_has_taken`. The remote directory has no test.
