# Small backward steps of the clock extend a rank's lease

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

An agent is stopped, and its host's clock keeps returning to a time just after the last renewal. Its rank made 36 collectives beside its successor.

## Cause

[The check for a step](backward-clock-step-extends-rank-lease.md) compares the clock only with the time of the grant.

## Fix

Open, and not attempted. It needs a second clock in each send and collective, and another field in the control block that older versions of librespare map.

## Test

The case `small-clock-steps-extend-rank-lease`, which is expected to fail.
