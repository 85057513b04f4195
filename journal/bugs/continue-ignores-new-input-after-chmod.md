# `chmod` of the output directory hid a new input

## Found by
Tester of the operator's tools.

## Symptom
The user put an earlier restart into the launch directory, and ran `chmod -R` or `cp -a` on the output directory. `--continue` read the
published restart.

## Cause
For a name that had no input, the input's `st_ctime` was compared with that of the published file.

## Fix
It is compared with the published file's modification time. For the files of release 0.3.0, which has no records of inputs, `st_ctime`
still counts.

## Cost
None.

## Test
The case `continue-ignores-new-input-after-chmod`.
