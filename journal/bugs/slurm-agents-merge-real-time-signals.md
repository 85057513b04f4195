# Agents merged real-time signals

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

Every agent got 16 real-time signals before it ran again, and the job's log had one. The ranks missed the others unless Slurm signalled them too.

## Cause

As [in a one-node job](slurm-real-time-signals-merge.md), in `SignalReceiver`.

## Fix

All receivers count real-time signals in the handler. `/proc` shows one bit for all pending copies in `signal-probe`, so ranks that Slurm signals too would get the others twice.
The supervisor therefore reads that probe's queue with `PTRACE_PEEKSIGINFO`. Where ptrace is denied, it counts one copy, as before.

Cost: two short stops of a probe per real-time signal that reaches the ranks directly.

## Test

The case `slurm-agents-merge-real-time-signals`, with and without direct copies.

## Open

In one full run of the tests, the rank got 17 signals while the job had logged 16. By reading, Slurm was still delivering the last one when the supervisor replaced its probe for the
earlier ones, so the probe missed a copy that the rank had. That was not observed directly, and no fix was attempted. The case is unchanged, and listed as a race with only that
symptom, so merged signals still fail it.
