# Undisturbed nodes were fenced while many were silent

## Found by

The node-faults campaign.

## Symptom

A healthy node was fenced; the results were right.

## Cause

In 27 runs with more than M silent members, it occurred once: the only voter of a job without parity was cut off, and
fenced an idle spare, which rejoined. Such a voter cannot tell which side has failed. The earlier cases were not
reproduced. The fences in a job of 1,000 ranks on one overloaded host were not tried again.

## Fix

Not fixed.

## Cost

None.

## Test

None.
