# A cut-off rank in another process group was not paused

## Found by

A tester.

## Symptom

With `timeout 1h ./model`, the old rank computed beside its successor.

## Cause

The scan for a rank's processes covered only the agent's process group.

## Fix

It covers all processes, for pauses and for kills, unless a finite hard `RLIMIT_LOCKS` makes the tags ambiguous.

## Cost

A daemon that a rank has detached is now killed with that rank.

## Test

The case `cut-off-rank-under-timeout-runs-beside-successor`.
