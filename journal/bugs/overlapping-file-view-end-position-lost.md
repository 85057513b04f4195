# An overlapping view lost a position from `MPI_SEEK_END`

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

After a restore, each `MPI_File_read` was off by one element, with status 0.

## Cause

The wrappers counted the offset of `MPI_SEEK_END` from the start of the file, so the restore fell back to the ambiguous position
that ROMIO reports.

## Fix

The count remembers its origin, and a restore of a read-only file seeks from there. MPI forbids overlapping views for a file that
is written.

## Cost

None.

## Test

Case `overlapping-file-view-end-position-lost`.
