# A successor repeated steps, and a fenced node recreated a staging directory

## Found by
Tester of clients and connectors.

## Symptom
A file that a consumer had moved appeared again, or failed the job. By reading, `.respare-JOB` could also stay after the job.

## Cause
The marker advanced only when a name changed twice. Missing ancestors were created up to the root.

## Fix
The marker advances after each step. Only `create_remote_staging` creates a remote staging directory, and it removes it if the job
has ended meanwhile.

## Cost
See `consumer-move-fails-publication.md`.

## Test
The case `successor-repeats-moved-file`, and `successor_does_not_recreate_a_file_that_a_consumer_has_taken`. The remote directory
has no test.
