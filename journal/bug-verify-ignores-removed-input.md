# Verify ignores removed input

## Found by

Tester of the operator's tools.

## Symptom

A program with regions keeps the name of the restart that it will remove in unregistered state, so after a restore it
removes the wrong one of the restarts that existed before the job. In the second variant it creates another empty
directory.

Expected: status 1, and the name. Got: "OK: the program restores exactly", status 0, and nothing is listed, with
`--method step` and `--method kill`. In production, the first recovery then deletes the wrong restart. The removal of a
file outside the launch directory and a directory's mode are not compared either.

Frequency: 3 of 3; control (a wrong file) 0 of 1. 4d09dfa5 has it too..

## Cause

tools/verify/src/compare/mod.rs, compare_outputs uses list_published_files, which skips directories and `.respare`. A
run has a separate output directory, so a removed input leaves only a tombstone in `.respare/inputs/KEY.removed`.

## Fix

Open. The finder proposes: Compare the tombstones of each run, those of outside names too, and the directories with
their modes.

## Test

Case `verify-ignores-removed-input`, which is expected to fail.
