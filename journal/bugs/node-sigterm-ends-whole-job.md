# One node's SIGTERM ended the whole job

## Found by

Tester of the control plane.

## Symptom

SIGTERM to one worker and its ranks made a program with a handler stop early, with status 0 and a truncated result, or
with 143.

## Cause

Only periodic cuts were guarded. The final epoch, and the end of the program after a failed rank, came before the node
left.

## Fix

A worker reports that its ranks have had a direct SIGTERM before it reports their exit. Until the log has that signal or
the worker has left, the coordinator neither opens the final epoch nor ends the program. An agent whose signal probe
gets SIGTERM leaves as if it had got the signal itself, so the guard of cuts no longer expires.

## Cost

One more field in a member's report.

## Test

The case `node-sigterm-ends-whole-job`.
