# A consumer that moved a file failed the publication

## Found by
Tester of files.

## Symptom
The job ended with status 1, or published a moved file again.

## Cause
A deferred sync opened the file by its path. The retry repeated every step since the last marker.

## Fix
Files are synced through descriptors within their step. The marker advances after every step, also without a replay, so a
successor repeats one step at most.

## Cost
One more link and rename per published version; not measured.

## Test
The case `consumer-move-fails-publication`.
