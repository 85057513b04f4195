# `descriptor-of-replaced-file-misses-user-edit`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of open-descriptor-misses-user-edit.
- Class: wrong result. Priority: P1. Promise: O35.
- Trigger: A rank replaces a steering file. After its publication, the rank opens it for reading and writing, and reads it
- after a user edit. CONTROL=1 edits the file before the open.
- Expected step_count=2000; got status 0 and the job's own value.
- Cause: see journal/bugs/open-descriptor-misses-user-edit.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

The agent did not know the inode of a file that the job had published by a rename, so it took an edit in place for a replacement. An
open or a read that finds the job's revision published now records that inode. A descriptor that is opened before the publication, and
first read after the edit, still reads the job's content until the next checkpoint.

## Cost

Up to three more lookups for each open of a working copy; not measured.

## Test

Case `descriptor-of-replaced-file-misses-user-edit`.
