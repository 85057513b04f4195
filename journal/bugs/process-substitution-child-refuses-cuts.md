# An inherited zombie refused every cut

## Found by

Tester of open leads.

## Symptom

`./model < <(command)` ended with status 2.

## Cause

The shell's child passes to the program with `exec`, and the program never waits for it.

## Fix

A cut reaps the children that the process had before `main`.

## Cost

One read of `/proc` per process.

## Test

The case `process-substitution-child-refuses-cuts`.
