# A node that stalled during its drain rejoined

## Found by

A tester.

## Symptom

`respare drain` reported success, and the node returned as a spare.

## Cause

A node counted as drained only if that was the reason of its fence.

## Fix

In a running job, any fence of a draining node is final. The command fails if the fence has preceded its request.

## Cost

None.

## Test

The case `drained-node-rejoins-after-pause`.
