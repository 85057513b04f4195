# `--continue` ignores an exchanged directory in which only release 0.3.0 has written

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The user replaces a directory of inputs with one that was prepared before the last job. The next job reads the published file.

## Cause

Release 0.3.0 stored no identity of the directory, and the exchange changes no time of the input.

## Fix

Open; no fix is possible. Without that record, a directory's new `st_ctime` can also come from `chmod` or a move of the launch
directory, after which the published file must win.

## Cost

None.

## Test

Case `continue-after-upgrade-ignores-exchanged-directory`, which is expected to fail. It removes the records that release 0.3.0
lacks.
