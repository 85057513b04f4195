# A worker that was cut off ran beside its successor

## Found by

The node-faults campaign.

## Symptom

A worker that held all ranks kept computing, and writing unprotected files, after it was replaced: 37 steps in the case.

## Cause

A node learned of its fence only from a message.

## Fix

An agent stops its ranks with SIGSTOP while it has heard no leader for the failure timeout, or has lost its own
leadership and knows no successor. That depends on clock rates, so staging remains what protects published files.

## Cost

A failure timeout without a coordinator pauses the program, which then receives SIGCONT.

## Test

The case `cut-off-worker-runs-beside-successor`.
