# Crossings on some communicators and in window epochs were not refused

## Found by

The developer of the parent fix.

## Symptom

Under regions, a job whose window's epoch crossed each checkpoint exited with status 0. One with such messages stalled at
its cuts, without an error.

## Cause

All communicators from `MPI_Comm_idup`, `MPI_Comm_create_group` and `MPI_Intercomm_create` had the id 0, and `MPI_Win_wait`
had no hook.

## Fix

`MPI_Comm_idup` counts as a child of its parent. The other two get an id from their members' world ranks and the number of
earlier such creations. `MPI_Win_complete` counts as a message to each target, which `MPI_Win_wait` receives. Refusing every
open exposure epoch would have ended programs that post theirs for the next step, and restore correctly.

Left: a static MPI has no import to redirect. Hooks that are installed late would miss earlier receives and persistent
requests, and so refuse correct programs.

## Cost

One group translation per such call, under regions only. Not measured.

## Test

Case `regions-detect-crossing-on-derived-objects`.
