# Deferred descriptor error leaves zeros in stdout

## Found by

Tester of fixes.

## Symptom

One write to stdout is accepted and dropped, and its EDQUOT is reported at the next fsync or close of that descriptor
(DEFER_WRITE_ERRORS).

Expected: all text, or a failure that keeps the ranks' logs. Got: status 0, no warning, zeros in place of the text (with
`>>`, missing lines).

Frequency: 3 of 3; control 0 of 3.

## Cause

cli/src/stdout_writer.rs, write_text writes through `stream` but synchronizes only `private_file`.

## Fix

Open. The finder proposes: Synchronize both, and take an error of either; the second sync has no dirty data. Regression:
no

## Test

Case `deferred-descriptor-error-leaves-zeros-in-stdout`, which is expected to fail.
