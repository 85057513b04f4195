# The position in an overlapping view is lost

## Found by

Tester of open leads.

## Symptom

Every `MPI_File_read` after a restore was wrong.

## Cause

ROMIO derives the position from a byte offset, which is ambiguous if blocks overlap.

## Fix

The wrappers count reads and seeks. A restore seeks to that count, and keeps it if the library then reports the saved
position; otherwise, as after a write or `MPI_SEEK_END`, it seeks to the saved position.

## Cost

One query of a datatype's size per read.

## Test

Case `overlapping-file-view-position-lost`.
