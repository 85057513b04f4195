# A broken link in an epoch's allgather was never probed

## Found by

Tester of the control plane.

## Symptom

No epoch was saved any more, and the job hung at its end.

## Cause

Links were probed only while ranks or transfers stalled.

## Fix

A worker also reports a stall, with its neighbors in the exchange, after a failure timeout in the start of a generation,
the agreement on a cut or the seal.

## Cost

Not measured.

## Test

The case `broken-link-in-epoch-allgather-is-never-probed`.
