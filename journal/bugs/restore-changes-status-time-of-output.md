# Publications and restores change the status time of an output

## Found by
The review of [weakened tests](../weakened-tests.md).

## Symptom
The program does not touch its output, but finds another `st_ctime`, another `d_ino` and another time of the directory after
publications and a restore. The job ends with status 0.

## Cause
The program sees these values of whichever copy is current; see [File identity](../file-identity.md).

## Fix
Open, and not attempted.

## Test
The case `restore-changes-status-time-of-output`, which is expected to fail. It has the three checks that `restore-changes-unlisted-kernel-state` lost in 16616c59.
