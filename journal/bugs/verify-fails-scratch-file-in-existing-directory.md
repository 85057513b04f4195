# Verify fails scratch file in existing directory

## Found by

Tester of fixes.

## Symptom

A correct program creates a file in a directory that has existed before the job (work/, restart/, ../out), and removes
it some steps later.

Expected: Status 0. Got status 1: 'the directory work is unexpected', 'checkpoints change the output even without a
restore'. The same for an outside directory: '(outside)/.../out is unexpected'.

Frequency: 4 of 4; control 0 of 1. 4d09dfa5 and 1c3bbe16 pass..

## Cause

verify/src/compare/entries.rs, compare_directories: an epoch between the creation and the removal publishes the parent
in the run's output directory, where it stays empty. A run without that epoch never publishes it.

## Fix

A directory that only some runs have published is no difference if it is an input directory; its removal is compared
separately. Its mode is compared only if all runs have published it.

## Cost

None.

## Test

Case `verify-fails-scratch-file-in-existing-directory`.
