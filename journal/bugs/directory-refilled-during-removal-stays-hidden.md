# Directory refilled during removal stays hidden

## Found by

Tester of the clients.

## Symptom

The program removes a directory, such as an inbox that it has processed. Before that removal is published, so at any
time in the rest of the checkpoint interval, the user or another job runs `mkdir -p inbox` and delivers a new file. The
publication rightly keeps the directory. No fault.

Expected: the program later finds `inbox/second`. Got: status 0 and no warning; several epochs later the directory and
the file still give ENOENT and are missing from listings. The program's `mkdir inbox` then succeeds, and it can
overwrite that file unseen.

Frequency: 3 of 3; control 0 of 1.

## Cause

`remove_entry` (publisher/src/change_writer.rs) deliberately keeps such a directory "behind a tombstone", and
`find_current_lower` (staging/src/workspace.rs) hides it for the rest of the job, also after a restore. No manual says
so. listing-misses-file-created-after-removal is different: there a call with the path finds the file.

## Fix

A directory that another process's entry keeps gets no tombstone. Once a removal is published, a lookup also sees
through its whiteout to a directory or a link (`reveal_recreated_entry`), as it did to a file. A removed input's
directory in a separate output directory stays hidden.

## Cost

Counted: one more lookup for a name that the program has removed.

## Test

Case `directory-refilled-during-removal-stays-hidden`.
