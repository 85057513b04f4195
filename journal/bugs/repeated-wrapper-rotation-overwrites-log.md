# A repeated wrapper's rotation overwrites a log

## Found by

A tester.

## Symptom

Beside its running program, a wrapper runs `mv log log.1; echo new > log`. After a restore, `log.1` has lost its
published lines, with status 0.

## Cause

The repeated wrapper makes the `mv` again once the program has resumed, when its changes are no longer discarded.

## Fix

Open. The attempt in restore-repeats-wrappers-own-removal.md did not cover it. A cut would have to record how far
the wrapper itself has come.

## Test

The case `repeated-wrapper-rotation-overwrites-log`, which is expected to fail.
