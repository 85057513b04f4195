# `--continue` ignores an exchanged directory in which only release 0.3.0 has written

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The user replaces a directory of inputs with one that was prepared before the last job. The next job reads the published file.

## Cause

Release 0.3.0 stored no identity of the directory, and the exchange changes no time of the input.

## Fix

[The content decides](continue-reads-touched-input.md): an input that differs from its record wins, if it is older than the first job.

## Cost

None.

## Test

Case `continue-after-upgrade-ignores-exchanged-directory`. It removes the records that release 0.3.0
lacks.
