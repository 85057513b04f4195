# An agent's stalled stdout reader stopped all epochs

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program kept running, and no epoch was saved.

## Cause

A worker reported an epoch as published only once its stdout was written.

## Fix

Stdout goes through a queue. A publication waits for it until the reader has taken nothing for 1 s, and the final one
always. The output records of later epochs keep the queued text, so a successor prints it if the node dies.

Left: beyond a backlog of 64 MiB, epochs wait for the reader again.

## Cost

Each epoch of a stalled node also encodes its backlog. Not measured.

## Test

The cases `stalled-agent-stdout-stops-epochs` and `stalled-stdout-lost-with-worker`.
