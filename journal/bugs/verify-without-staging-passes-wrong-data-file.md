# Verify without staging passes wrong data file

## Found by

Tester of upgrades and verify.

## Symptom

`respare verify --no-stage-relative-paths` on a program whose unregistered accumulator changes only a data file.

Expected: status 1, a refusal, or the file listed as not compared. Got: "Data files: none", "OK: the program restores
exactly.", status 0, with both methods.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/verify.rs, list_run_arguments and create_supervisor_config pass the option on. The ranks then write to the
real launch directory, which compare_outputs never reads, and without the preloaded library nothing fills the write log.

## Fix

The files that a run changes in [its copy of the launch directory](verify-without-staging-overwrites-restart.md) are
compared as `(launch)/NAME`.

## Cost

See there.

## Test

Case `verify-without-staging-passes-wrong-data-file`, which no longer accepts a refusal.
