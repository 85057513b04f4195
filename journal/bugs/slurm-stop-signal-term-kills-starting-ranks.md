# `--stop-signal TERM` killed starting ranks

## Found by

A tester.

## Symptom

A segment that started within the stop margin ended with status 143.

## Cause

No SIGTERM of the first generation waited for a handler.

## Fix

That of a stop request waits as other signals do.

## Cost

`respare stop --signal TERM` ends a program without a handler no earlier than one failure timeout after its
initialization.

## Test

The case `slurm-stop-signal-term-kills-starting-ranks`.
