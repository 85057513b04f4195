# MPICH's default hints change in a restore

## Found by

Tester of recent fixes.

## Symptom

After a restore and `MPI_Comm_set_info`, the hint `vci` was 0 instead of -1.

## Cause

The restore passed all reported hints back, and MPICH then reports 0 for -1.

## Fix

With MPICH, a restore passes only the hints that differ from the current ones.

## Cost

One more query per restored communicator with hints.

## Test

Case `mpich-hints-differ-after-restore-and-set-info`.
