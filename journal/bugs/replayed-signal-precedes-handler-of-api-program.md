# A repeated signal preceded an API program's handler

## Found by

Tester of the operator's tools.

## Symptom

A restored rank died of the signal.

## Cause

Programs that use the API got no time to install a handler.

## Fix

They get it whenever a rollback may have undone the handler.

## Cost

None.

## Test

The case `replayed-signal-precedes-handler-of-api-program`.
