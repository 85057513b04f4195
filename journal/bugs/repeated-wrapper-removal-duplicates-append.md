# A repeated wrapper's removal duplicated an append

## Found by

A tester.

## Symptom

`if rm request; then echo handled >> log; fi` beside the running program added one line per restore.

## Cause

030076b0 let the repeated `rm` succeed, and did not discard the append.

## Fix

030076b0 is undone; see restore-repeats-wrappers-own-removal.md.

## Cost

That bug is open again.

## Test

The case `repeated-wrapper-removal-duplicates-append`.
