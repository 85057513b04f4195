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

Open. The finder proposes: Decide it in Report for both methods, and say that stderr is not compared. create_report also
drops the unchecked parts of `checkpointed_files`, so a labelled number that only checkpoints change is not listed
(inferred).

## Test

Case `verify-step-passes-without-compared-output`, which is expected to fail.
