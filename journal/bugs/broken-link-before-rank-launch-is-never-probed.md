# A broken link before the launch of ranks was never probed

## Found by

Tester of the control plane.

## Symptom

No rank started, and the job failed after five minutes.

## Cause

Links were probed only while ranks or transfers stalled.

## Fix

A worker also reports a stall, with its neighbors in the exchange, after a failure timeout in the start of a generation,
the agreement on a cut or the seal.

## Cost

Not measured.

## Test

The case `broken-link-before-rank-launch-is-never-probed`.
