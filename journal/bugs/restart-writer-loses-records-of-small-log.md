# Restart writer loses records of small log

## Found by

Tester of fixes.

## Symptom

No fault. A restart writer flushes buffered records to a log that is absent or empty so far, and adds a line that names
its restart file. It opens the log without O_APPEND, as gfortran does for POSITION='APPEND'. The log is at most 4,096
bytes afterwards.

Expected: 40 records. Got 20 and status 0: each checkpoint removes the log, so every record before the last checkpoint
is lost.

Frequency: 4 of 4; control 0 of 1. 4d09dfa5 and 1c3bbe16 pass..

## Cause

output-client/src/regions/restart_pointers.rs, restore_pointer: is_extended needs a nonempty previous text, and any text
that contains the directory counts as a pointer. By the code, a log that the writer opens first and keeps open is
unlinked too, and a file that it rewrites with results and the path is reverted.

## Fix

Only a text that is nothing but one path in the writer's directory is undone.

## Cost

None.

## Test

Case `restart-writer-loses-records-of-small-log`.
