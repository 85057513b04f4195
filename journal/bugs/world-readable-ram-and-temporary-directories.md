# Other users could read stdin and the runs of `verify`

## Found by

Tester of the operator's tools.

## Symptom

The RAM directory and verify's directory had mode 755.

## Cause

`tempfile` creates directories with 777 minus the umask.

## Fix

One function creates all of them with mode 700.

## Cost

None.

## Test

The case `world-readable-ram-and-temporary-directories`.
