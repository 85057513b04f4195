# A successor trusted the length of an unsynced log

## Found by
Review of file errors.

## Symptom
After a power loss and the next run, lines in the middle of a log were zeros.

## Cause
Intermediate versions were not synced, and ext4 can commit a length without its data.

## Fix
Intermediate versions are synced for up to 50 ms and a quarter of the epoch's duration. A successor compares each file that it
continues with the sealed content, and writes what is missing. Syncing every version was rejected by estimate: at 1 ms each, a
program that makes 5,000 per second would outrun its publication.

## Cost
Up to a quarter of an epoch's duration in syncs, in the background; a successor reads the files that it continues. Not measured.

## Test
The case `replay-marker-skips-unsynced-appends`, and `successor_restores_unsynced_bytes_of_an_intermediate_version` for the
repair.
