# One node's SIGTERM and one crash terminated a job with two parity nodes

## Found by

Tester of the control plane.

## Symptom

With one worker, `--parity 2` and no spare, SIGTERM to a parity node and a crash of the worker sent SIGTERM to the
ranks. The job ended with status 143.

## Cause

The majority of receivers was counted in held slots. A parity node that takes over a worker holds two slots until its
rebuild is verified, so it counted as two of three. Vacant slots also reduced the denominator.

## Fix

The coordinator counts distinct receivers, and compares them with all slots of the layout. If the job cannot lose the
receivers, the ranks get the signal as before; that covers a signal to all remaining nodes of a degraded job.

## Cost

In a job with vacant slots, a majority of the remaining nodes no longer suffices. The choice of the parity node to
promote still ignores SIGTERM, which can cost a second rollback.

## Test

Case `promoted-parity-node-sigterm-counts-twice`.
