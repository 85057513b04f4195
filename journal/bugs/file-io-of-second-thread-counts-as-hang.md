# File io of second thread counts as hang

## Found by

Tester of MPI.

## Symptom

in a serial phase, an OpenMP thread other than the main one writes a file, as in `omp single`. The other ranks wait in
`MPI_Barrier`.

Expected: forced cuts and no rollback, as when the main thread writes. Got: no epoch during the phase, and after the
timeout "has made no MPI call for 15s ... the job rolls back once".

Frequency on 4d09dfa5: 2 of 2; control 0 of 1.

## Cause

`supervisor/src/late_cut/rank_thread.rs` `sample_thread` reads `io`, the state and the children of the one thread that
has initialized MPI.

## Fix

The sample of a silent rank has the I/O of its whole process.
See [the design](../hang-timers-design.md).

## Cost

An MPI library whose own threads read or write all the time would hide a hang outside MPI.

## Test

Case `file-io-of-second-thread-counts-as-hang`.
