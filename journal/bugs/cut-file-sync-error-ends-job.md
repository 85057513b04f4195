# A cut syncs a file that cannot be synced

## Found by

Tester of open leads.

## Symptom

A job with an MPI-IO file on `/dev/null`, or with a handled write to a read-only file, ended with status 2.

## Cause

Each cut called `MPI_File_sync` on every file with an attempted write.

## Fix

Read-only files, devices and pipes are not synced. Any other error of the sync rolls the job back, like every error in
the runtime's own MPI calls, so the data is written again.

## Cost

One or two `stat` calls per changed file and cut.

## Test

Case `cut-file-sync-error-ends-job`.
