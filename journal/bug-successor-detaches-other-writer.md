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

Also open: one run in about ten ended with status 1, "another process wrote to it while the program's version replaced it",
before the other process had written. The returning publisher's own write to the displaced file probably counts as foreign.
The case now reports that status as a failure instead of a set-up error, and is listed as a race.

## Cost
One more copy of such a file.

## Test
The case `successor-detaches-other-writer`.
