# Many restart files exhausted the agent's descriptors

## Found by
journal; reproduced by a tester

## Symptom
`Too many open files` at the second epoch.

## Cause
The agent kept each file open.

## Fix
It renames the directory, and a helper thread moves the files to the heap, except 8 large ones per rank, which stay open.

## Cost
One more copy of the other files, off the stall; not measured.

## Test
The case `restart-files-exhaust-descriptors`.
