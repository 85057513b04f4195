# An interruption lost stdout

## Found by

Tester of the operator's tools.

## Symptom

A saved epoch's files appeared without its stdout.

## Cause

`run` killed its local agents at once.

## Fix

It sends them SIGINT, and waits while they save their unpublished stdout.

Left: After SIGKILL, the stdout of an epoch whose files the next command completes is still lost.

## Cost

An interruption takes up to three failure timeouts and 1 s more.

## Test

The case `interruption-loses-saved-stdout`.
