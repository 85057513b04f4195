# A joining spare got a loopback address for the launcher

## Found by

Tester of Slurm and real programs.

## Symptom

The stdout of ranks on that spare was missing.

## Cause

The batch host's agent recorded its own view of the address.

## Fix

It records its own IP address in place of a loopback address.

## Cost

None.

## Test

The case `slurm-join-gets-loopback-launcher-address`.
