# No epoch after mpi finalize

## Found by

Tester of MPI.

## Symptom

all ranks call `MPI_Finalize`, and rank 0 then writes its restart or does other serial work for many intervals.

Expected: epochs, as when that phase precedes `MPI_Finalize`, or at least the warning that protection is aging. Got: no
epoch and no warning in 25 intervals (50 failure timeouts).

Frequency on 4d09dfa5: 2 of 2 (Open MPI 4, MPICH 4); control 0 of 1.

## Cause

`protocol/src/coordinator/epochs.rs` `choose_purpose` opens no epoch once a worker reports `is_finalizing`, and
`warn_about_late_cut` needs an open epoch. `image/src/forced_cut.rs` `serve_forced_cut` needs the MPI layer.

## Fix

Open. The job now warns, 30 failure timeouts after an epoch would have been due. A cut there needs an agreement without MPI, and
an epoch in which some ranks have exited; neither was built.

## Test

Case `no-epoch-after-mpi-finalize`, which is expected to fail.
