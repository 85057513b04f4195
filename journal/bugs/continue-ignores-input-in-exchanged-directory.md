# `--continue` ignored an input that had arrived with its directory

## Found by

A tester of the operator's tools. Release 0.3.0 has it too.

## Symptom

After `mv prepared/RESTART RESTART`, or in another prepared launch directory, `--continue` read the published restart, although
the input had other content, or the name had had no input.

## Cause

`is_input_newer` requires the input's `st_ctime` to be later than the published file, which protects a user's later edit of that
file. Replacing a parent does not change that time.

## Fix

A job records the identity of each directory of the launch directory in which it changes a name. If a later job finds another
directory, its inputs count as changed at the rename, or, if no `st_ctime` shows one, at the end of the recording job. A later edit
of the published file still wins.

Left: a directory in which only earlier releases have written has no record. In another launch directory, the order of the move and
of an edit of the published file is unknown. The edit wins.

A first version took the end of a killed job from its finished marker, which the next job writes, so the input won over an edit.
That marker now gets the time of the killed job's last plan.

## Cost

With `--output-directory`, one marker in `.respare/inputs` per changed directory, which each worker reads once per generation; unmeasured.

## Test

Cases `continue-ignores-input-in-exchanged-directory` and `continue-orders-edit-and-exchanged-directory`.
