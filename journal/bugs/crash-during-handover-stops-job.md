# One crash during a drain's handover stopped a job with `--parity 1`

## Found by

A tester.

## Symptom

Status 3, "stripe 0 lost nodes 1, 2 and tolerates 1", although the draining node was healthy.

## Cause

A source's death fails the handover's transfer, and that report reached the leader before the death was detected. The
leader fenced the draining node at once, so the dead node was the second loss.

## Fix

The leader waits one failure timeout after the error. A dead or silent participant is a suspect within half of that, which
cancels the handover.

Since [take-over.md](../take-over.md), a failed transfer only cancels the handover, which is tried again.

## Test

The case `crash-during-handover-stops-job`.
