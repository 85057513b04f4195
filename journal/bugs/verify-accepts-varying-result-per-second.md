# Verify accepts varying result per second

## Found by

Tester of fixes.

## Symptom

A program prints "luminosity N erg/s", and N differs in every run.

Expected: `inconclusive` and status 1, as for m/s. Got: "Logs: equal", "OK: the program restores exactly, apart from
what is listed above", status 0. The report does list the line.

Frequency: 4 of 4; control 0 of 2; 4d09dfa5 2 of 2.

## Cause

"Merge the fixes of verify and TMPDIR" has put `[a-z]/s\b` into TIME_WORDS (verify/src/compare/line.rs), and exempts
only a list of physical units.

## Fix

Only listed units of work count as rates, so an unknown unit is inconclusive and never equal.

## Cost

See [verify-rejects-throughput-units](verify-rejects-throughput-units.md).

## Test

Case `verify-accepts-varying-result-per-second`.
