# A spare repeats its predecessor's stdout

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

Under `respare agent`, a worker printed a line and died. Its successor printed that line again.

## Cause

A successor publishes the resumed epoch again, with its stdout.

## Fix

Open. The dead agent's stdout can have been a pipe or a file on its own host, so no record shows that the text has survived. Skipping it would lose it there. The ranks' logs,
and the stdout of `respare run`, have each line once.

## Test

The case `spare-repeats-agent-stdout`, which is expected to fail.
