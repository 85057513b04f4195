# A fenced node overwrote the next job's stdout

## Found by
Tester of NFS.

## Symptom
A log lost the lines of a continuing job when a paused node of the earlier job returned.

## Cause
That node held a descriptor of the log, at an offset that the next job reused.

## Fix
After an incomplete job, the next one replaces each log with a copy before it writes. The first copy stays linked in its staging
directory, so any of its nodes can repeat that.

## Cost
One copy of the logs after an incomplete job; `tail -f` must be restarted then.

## Test
The case `fenced-node-overwrites-stdout-log-of-next-job`.
It pauses the node at inotify's open event, because polling its descriptors missed every write in 3 of 17 runs.
