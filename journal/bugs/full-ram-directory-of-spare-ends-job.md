# A full RAM directory on one node ends the job

## Found by

Tester of node and network faults.

## Symptom

A spare with a full `/dev/shm` took over, and the job ended with status 1 although another spare was idle.

## Cause

The process manager reported its own `ENOSPC` as a crash of a rank, so all four restarts used that node.

## Fix

`ENOSPC`, `EDQUOT` and `EROFS` in the process manager are faults of the node.

## Cost

None.

## Test

Case `full-ram-directory-of-spare-ends-job`.
