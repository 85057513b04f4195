# A fenced rank wrote to published files

## Found by
Tester of NFS.

## Symptom
Published files had a record twice after a worker was cut off from the others.

## Cause
A sealed working copy is the published inode, and only its marker says so. The removal of the old generation could take the
markers first.

## Fix
`remove_generations` removes the working copies on all file systems before any marker, and keeps the markers if one remains. An
agent that misses the marker looks the file up again, for NFS.

## Cost
None.

## Test
The case `fenced-rank-writes-published-file-through-sealed-link`.
