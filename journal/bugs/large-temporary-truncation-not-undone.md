# Large temporary truncation not undone

## Found by

The fix of [large-temporary-removal-before-mpi-init-not-undone.md](large-temporary-removal-before-mpi-init-not-undone.md), whose remainder it is.

## Symptom

Before `MPI_Init`, the program truncates an existing temporary file of 257 MiB. Its node is killed before the first saved epoch.

## Cause

staging/src/temporary.rs made no undo entry above 256 MiB for a call that discards the content.

## Fix

The limit of 256 MiB is gone: any change before `MPI_Init` gets a copy, up to an eighth of the free space. Only a
removal beyond 256 MiB still prefers a link. A larger file remains, for the reasons in [that
entry](large-temporary-removal-before-mpi-init-not-undone.md).

## Cost

Counted: one copy of each such file, which keeps its space until the job ends.

## Test

Case `large-temporary-truncation-not-undone`.
