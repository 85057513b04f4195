# An epoch of regions held a later step's writes to an MPI window

## Found by

Tester of the C, Fortran and Rust APIs.

## Symptom

A counter was 242 for 240 after two node failures, with status 0.

## Cause

A rank left the cut once its own copy was done, and wrote to the window of a rank that had yet to copy.

## Fix

Ranks of the C API wait for the round that seals the output, which starts when all workers have their
snapshots. Without a shared file system that round is local, so they wait for the log's decision. Hooks on
`MPI_Win_*` were rejected: they miss a static MPI and `shm_open`.

## Cost

At each epoch such a rank waits for the slowest one and for the seal; without a shared file system, for the
whole epoch. Not measured.

## Test

The case `torn-epoch-in-window-memory`.
