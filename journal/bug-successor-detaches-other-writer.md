# A successor detached another writer

## Found by
Journal; reproduced by a tester.

## Symptom
A line that another process appended after the job went to an unlinked file.

## Cause
A paused publisher can still write, so its successor replaces the file with a copy.

## Fix
Once that publisher has released its liveness lock, the successor gives the old file the copy's content and its name back, if
another process writes the old file and none holds the copy.

Left: If the paused node is on another host, or has not returned by the job's end, a write through the old descriptor after the
job is still lost, since nothing shows who holds the file.

## Cost
One more copy of such a file.

## Test
The case `successor-detaches-other-writer`.
