# A long outage of the program's file system ends the job

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

The program or a library is on another file system than the launch directory. That returns errors during a recovery, for over 15 failure timeouts or an eighth of
`--unrecoverable-timeout`. The nodes leave the job, which ends.

## Cause

A node cannot tell that outage from a fault of its own mount.

## Fix

Open. An unbounded wait was built, and [ended jobs with two faulty spares](program-error-of-two-spares-ends-job.md). The coordinator would have to know whether other workers
can read the same files, which needs a new report.

## Test

The case `long-error-of-program-file-ends-job`, which is expected to fail.
