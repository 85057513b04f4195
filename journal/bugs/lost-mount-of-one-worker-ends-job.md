# One worker's lost mount ended the job

## Found by

Tester of node faults.

## Symptom

Status 1 with a misleading error about a publication or a rename, although spares could use the file system.

## Cause

One node's view of the file system decided the job's outcome.

## Fix

Each agent sets the times of the staging directory periodically, and before it reports an error of its ranks or its output.
If that fails on a worker while a quorum of the voters succeeds, the coordinator suspends its other decisions for 3 failure
timeouts, and then fences the worker as faulty. Letting the node report itself as faulty was rejected: a removed directory
would fence one node after another, and hide the real error.

Left: only the staging directory's file system is probed. A leader without ranks is not replaced if it loses its mount.

## Cost

One `utimensat` per voter and failure timeout, and per other node and 8 of them. A rank's error is reported up to half a
failure timeout later on a slow file system. Not measured.

## Test

Case `lost-mount-of-one-worker-ends-job`.
