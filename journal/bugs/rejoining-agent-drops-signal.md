# An agent drops a signal between two incarnations

## Found by

A reader of the code, as a lead.

## Symptom

A SIGUSR2 that reached a fenced agent just before it rejoined was never forwarded.

## Cause

Each incarnation watched the signals itself, and its queue ended with it.

## Fix

The process has one receiver, from which the event loop takes a signal only when it handles it.

## Cost

None.

## Test

Case `rejoining-agent-drops-signal`.
