# Exit overflows signal stack

## Found by

Tester of fixes.

## Symptom

`_exit` in a signal handler on a stack of 8,192 bytes ended with SIGSEGV, and `dup2` on one of 6,144.

## Cause

The fix of [implicit-close-hides-write-error](implicit-close-hides-write-error.md) used 5 KiB of the caller's stack.

## Fix

All these checks run on a stack of their own.

## Cost

Counted: a mapping and two changes of the signal mask per exit, and per `dup2` onto a writable descriptor.

## Test

The case `exit-overflows-signal-stack`.
