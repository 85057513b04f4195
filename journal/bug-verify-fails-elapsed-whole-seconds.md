# `verify` failed on an elapsed time in whole seconds

## Found by

Tester of the command fixes.

## Symptom

A correct program that prints "Elapsed time: 2 seconds" got status 1.

## Cause

An elapsed time on which the plain runs agree was skipped only if it was zero or had a decimal point.

## Fix

An elapsed time of at most 3 digits is skipped, with or without a decimal point.

## Cost

Without `--strict`, such an integer is listed in the report and not compared.

## Test

The case `verify-fails-elapsed-whole-seconds`.
