# `--continue` without a directory started cold

## Found by

Tester of the operator's tools.

## Symptom

A script of release 0.2 started its chain again, and overwrote an input.

## Cause

`--continue` was ignored without `--output-directory`.

## Fix

That is bad usage now. The message names `respare-output`.

## Cost

A script with a stray `--continue` must drop it.

## Test

The case `continue-without-output-directory-starts-cold`.
