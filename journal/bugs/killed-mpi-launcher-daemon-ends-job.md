# A killed process of the site launcher ends the job

## Found by

Tester of site launchers.

## Symptom

SIGKILL of one `orted` or one proxy ended the job with status 195.

## Cause

The launcher's exit, and the exits of ranks that had lost its PMIx server, counted as the program's errors.

## Fix

Both are crashes: the launcher's error exit, except before the first start, and a rank's error exit after a local proxy
or its parent has ended. A launcher also ends its step after a rank's own failure, and a crash would take precedence
over that. So they are reported 2 s late. If the launcher fails five times, the job ends with its status.

`PR_SET_PDEATHSIG` in the proxy was rejected: it fires when the launcher's spawning thread exits.

## Cost

Such a recovery begins 2 s late.

## Test

Case `killed-mpi-launcher-daemon-ends-job`.
