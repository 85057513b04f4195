# Verify step passes without compared output

## Found by

Tester of upgrades and verify.

## Symptom

`respare verify` with regions, whose default is --method step, on a program that restores wrongly and prints its result
only to stderr.

Expected: status 1 and "there is no output to compare", as with --method kill. Got: no verdict, "OK: the program
restores exactly.", status 0.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/verify/src/stepping/mod.rs, create_report never adds Problem::NoOutput; kills.rs does.

## Fix

`Report` adds the problem for both methods, and its advice says that stderr is not compared.

## Cost

A program that writes nothing to stdout or to a file no longer passes `--method step`.

## Test

Case `verify-step-passes-without-compared-output`.
