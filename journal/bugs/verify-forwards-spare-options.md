# Verify forwards spare options

## Found by

Tester of upgrades and verify.

## Symptom

The job's command has `--min-extra-nodes 3 --stop-signal USR1`, or --spare-command with --spare-cancel-command, and the
user replaces `run` with `verify`.

Expected: status 0. Got: with the first, the first kill sends the stop signal, and the report says that the program
"does not restore exactly" and that this is a defect of respare. With the second, status 2: --spare-command is "not
provided".

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/verify.rs, REPLACED_OPTIONS drops `spares` and `spare_command`, but list_run_arguments forwards the
options that depend on them.

## Fix

The four options are dropped with `--spare-command`.

## Cost

None.

## Test

Case `verify-forwards-spare-options`.
