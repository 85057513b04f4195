# `mpich-windows-exhaust-context-ids`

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

Up to 256 windows of one parent communicator share the private communicator and the lock window (`window/pool.rs`). Each has a
slot, which selects its lock counters and its tags. Other libraries share nothing.

Failed attempt: pools for every library with MPICH's ABI. Intel MPI addresses a remote window by its local index. If ranks had equally
many windows but different numbers of pools, a get read another window, without any failure.

Left: a window still takes three ids if it is the only one of its communicator, or if a member has `MPI_THREAD_MULTIPLE`. Threads can
fence or free two windows in different orders on different ranks, which one communicator cannot serve.

## Cost

A lock window has 4 KiB per rank instead of 16 bytes, and a new pool needs one more `MPI_Allreduce`. Not measured.

## Test

The cases `mpich-windows-exhaust-context-ids`, `pooled-windows-stay-independent` and `window-pools-keep-equal-indexes`.
The case `mpich-threaded-windows-exhaust-context-ids` shows the remainder, and is expected to fail.
