# Agents merge real-time signals

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

If every agent gets several real-time signals before it runs again, the job's log has fewer. The ranks miss the others unless Slurm signals them too.

## Cause

As [in a one-node job](bug-slurm-real-time-signals-merge.md), in `SignalReceiver`.

## Fix

Open, and not attempted. By reading, a counter there alone would be worse where Slurm signals the ranks too: `signal-probe` shows one bit for all pending copies, so the
ranks would get the others twice. That probe has to count first.

## Test

The case `slurm-agents-merge-real-time-signals`, which is expected to fail.
