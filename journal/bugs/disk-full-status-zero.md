# A full disk gave a truncated file with status 0

## Found by

Tester of files.

## Symptom

Working copies filled a disk that suffices under `mpiexec`. gfortran ignored `ENOSPC`, and the truncated file was
published.

## Cause

Only the agent's own `ENOSPC` ended the job, and sealing a closed file needs no space.

## Fix

The preloaded library reports `ENOSPC`, `EDQUOT`, and a short write on a full file system, if the descriptor is in a
staging directory. The agent ends the job with status 1.

## Cost

A program that handles a full disk itself now ends with status 1 too.

## Test

Case `disk-full-status-zero`.
