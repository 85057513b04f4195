# With four or more parity nodes, M dead seeds prevented the start

## Found by

A review of the promises.

## Symptom

With 9 seeds, of which the first 4 were down, no quorum existed.

## Cause

Only the first 8 seeds counted.

## Fix

The first max(8, 2M + 1) count, up to 128.

## Cost

None.

## Test

`any_m_of_2m_plus_1_seeds_may_be_down` in the protocol.
