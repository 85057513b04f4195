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

Open. The finder proposes: sample the whole process, apart from the lower half's threads. `describe_pending_cut` uses
the same sample, so by reading a rank whose main thread waits for its computing threads is a "blocked" suspect.

## Test

Case `file-io-of-second-thread-counts-as-hang`, which is expected to fail.
