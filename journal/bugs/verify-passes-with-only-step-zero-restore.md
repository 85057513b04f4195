# `verify` passed after restoring only the first epoch

## Found by

Tester of the operator's tools.

## Symptom

A wrong program passed.

## Cause

The first kill always followed the first epoch, and any restore counted.

## Fix

The check fails unless a later epoch was restored. A single kill falls in the middle of the run.

## Cost

None.

## Test

The case `verify-passes-with-only-step-zero-restore`.
