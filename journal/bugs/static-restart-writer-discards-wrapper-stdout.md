# The stdout of a static program's wrapper was discarded with that of the restart writer

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

With regions, a line that the wrapper printed during the writer was missing, with status 0.

## Cause

No cut reports the wrapper of a static program, so the agent discarded all bytes of the pipe.

## Fix

A static program that is not the agent's child counts as having [a running
wrapper](restart-writer-discards-wrapper-stdout.md). Cost: the stdout of such a writer that crashes is not kept in
`unpublished`.

## Test

Case `static-restart-writer-discards-wrapper-stdout`.
