# Locked counter of two writers ends job

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program and then another process change one file under a lock, within one epoch. The job ends with status 1, or loses one
update if both write the same bytes to a file above 4 KiB.

## Cause

The release of a lock publishes nothing, so the other process changes the old content.

## Fix

A process reports each exclusive lock of a whole file for which it has waited, also through a read-only descriptor. If a worker
has had such a lock since the last seal, and its program then reads a file of up to 64 KiB, and rewrites or
replaces it, another process's change of that file rolls the job back (`check_locked_update`). The repeated update reads the other
one. Without such a lock, two writers stay a conflict.

Left: a new file, or an update through one `O_RDWR` descriptor, or between the seal and its publication, still ends the job. For equal bytes, see
`equal-update-during-publication-is-lost`.

## Cost

Counted: one request per such lock, one marker per such rewrite, and up to three lookups per sealed file. Each collision costs a
rollback, also if two jobs refresh one existing small file under a lock, and counts towards the 4 crashes between two epochs.

## Test

Case `locked-counter-of-two-writers-ends-job`; all three variants fail without the fix.
