# Windows on separate communicators exhaust MPICH's context ids

## Found by

A survey of public reports: in GCHP and MAPL, shared windows accumulate during a run.

## Symptom

A single-threaded MPICH program keeps 900 shared windows, each created on another communicator. It fails with "Too many communicators",
and the job ends after four rollbacks. Under `mpiexec` it succeeds.

## Cause

Only the windows of one parent communicator [shared a pool](mpich-windows-exhaust-context-ids.md), so each took three context ids instead of one.

## Fix

The windows share a pool if their parents have the same members in the same order. Creations and frees wait for all members, so those
make them in one order whatever the parent is.

## Test

Case `windows-of-own-communicators-exhaust-context-ids`.
