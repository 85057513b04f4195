# An inner wrapper misses a trapped signal

## Found by

A reader of the code, as a lead.

## Symptom

The trap of a script that another wrapper had started did not run after `respare stop --signal`.

## Cause

The supervisor signaled only the rank and the outermost process.

## Fix

It also signals each shell between the two that has a trap. Other tools are omitted, since `timeout` would give the rank
a second copy.

Signaling every shell [killed subshells](stop-signal-kills-bash-subshell.md) and ksh, so those are omitted too.

## Cost

Two reads in `/proc` per process between a wrapper and its rank, for each signal.

## Test

Case `inner-wrapper-misses-trapped-signal`.
