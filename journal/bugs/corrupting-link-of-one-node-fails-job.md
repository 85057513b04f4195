# A link that damages data failed the job

## Found by

Tester of the data plane.

## Symptom

Every encoding failed, and no node was replaced.

## Cause

Failed transfers were only counted.

## Fix

`TransferError::DamagedSegment` names the sender. After 6 of them without a successful transfer, the receiver reports
those links as broken, and the end with the most broken links is fenced.

## Cost

Not measured.

## Test

The case `corrupting-link-of-one-node-fails-job`.
