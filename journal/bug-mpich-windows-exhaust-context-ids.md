# `mpich-windows-exhaust-context-ids` (open)

## Found by

Journal; reproduced by a tester.

## Symptom and cause

- Known bug: K25. Class: CRASH. Promises: R1, M22; E27.
- Trigger: plain use: 1,000 windows with MPICH 4.0.
- Expected status 0 as under `mpiexec`. Got `Too many communicators` and status 15.
- Cause: each window takes three context ids: itself, a private communicator and a lock window (rank/mpi-wrappers/src/window/mod.rs:187).
- Showed 3 of 3. Control (600 windows): right.
- Possible fix: share the private communicator and the lock window among the windows of one communicator.

## Fix

None has been attempted.

## Test

Case `mpich-windows-exhaust-context-ids`, which is expected to fail.
