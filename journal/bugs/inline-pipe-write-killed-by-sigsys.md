# An inline write to a pipe killed a thread that blocked SIGSYS

## Found by

A tester.

## Symptom

A program that woke its main thread with an inline `write`, from a `SIGEV_THREAD` callback or a handler during `sigsuspend`, ended with
status 159. 0ff85c6 does not have this bug.

## Cause

Since commit af609e36, the filters trapped inline writes to any descriptor, and the kernel kills a thread that blocks `SIGSYS` at a trap.

## Fix

That commit is reverted.

## Cost

See startup-appends-of-child-repeated.md.

## Test

Case `inline-pipe-write-killed-by-sigsys`.
