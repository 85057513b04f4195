# `killall cat` counted as a signal to the ranks

## Found by

A tester.

## Symptom

A later SIGTERM for the job was not forwarded.

## Cause

The probe for direct signals was a process named `cat`.

## Fix

It is now a `tee` that writes `signal-probe` to its own `/proc/self/comm`. respare's own executable would match `pkill
respare`.

## Cost

None.

## Test

The case `sigterm-to-cat-suppresses-job-sigterm`.
