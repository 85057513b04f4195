# `mpi-launcher-finalize-race-hangs`

## Found by

Journal; reproduced by a tester.

## Symptom and cause

- Known bug: K26. Class: HANG. Promises: R1, M5, G10.
- Trigger: plain use: MPICH 4.0 over UCX with TCP, 4 ranks, `--mpi-launcher mpiexec.mpich`.
- Expected the job to end within a second. All ranks entered `MPI_Finalize`, and the job still ran after 15 s, when it was interrupted.
- Cause: rank/lower-half/src/finalization.rs:22-25 skips its guard unless respare serves PMI.
- Showed in 3 of 4 jobs (2 of 52 with 2 ranks). Controls: 0 of 40 without `--mpi-launcher`, and 0 of 20 under `mpiexec`.

## Fix

The two barriers use a request that the agent answers itself, also as a relay to a launcher. A launcher without `PMI_FD`
still has no guard.

## Cost

Two barriers of the agents in `MPI_Finalize`. Not measured.

## Test

Case `mpi-launcher-finalize-race-hangs`.
