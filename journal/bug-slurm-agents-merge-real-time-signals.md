# Agents merged real-time signals

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

Every agent got 16 real-time signals before it ran again, and the job's log had one. The ranks missed the others unless Slurm signalled them too.

## Cause

As [in a one-node job](bug-slurm-real-time-signals-merge.md), in `SignalReceiver`.

## Fix

All receivers count real-time signals in the handler. `/proc` shows one bit for all pending copies in `signal-probe`, so ranks that Slurm signals too would get the others twice.
The supervisor therefore reads that probe's queue with `PTRACE_PEEKSIGINFO`. Where ptrace is denied, it counts one copy, as before.

Cost: two short stops of a probe per real-time signal that reaches the ranks directly.

## Test

The case `slurm-agents-merge-real-time-signals`, with and without direct copies.
