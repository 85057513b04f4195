# A failed sync was trusted, and an error in /proc hid a writer

## Found by
Review of the code.

## Symptom
Found by reading.

## Cause
A repeated append skipped bytes that the page cache had. Any error in listing a process's files counted as its exit.

## Fix
A repeated append writes its bytes again, and a repair drops the cached pages before it compares. Only a process that has exited
is dropped.

## Cost
None.

## Test
None; a failed writeback was not reproduced.
