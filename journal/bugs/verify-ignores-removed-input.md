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

`compare/entries.rs` compares the directories with their modes, and the removed inputs. An input counts as removed if it
or an ancestor has a tombstone and the name is not published, so the result does not depend on where the epochs fall. A
directory that exists in only some runs is reported only if it is empty; otherwise its entries are, and `--ignore-files`
applies to them.

The first attempt passed only the variant with a directory: `--method step` never ended its jobs, so their tombstones
and directory modes stayed in the staging directory. It now ends them.

## Cost

One more walk of each run's output (counted, not timed).

## Test

Case `verify-ignores-removed-input`.
