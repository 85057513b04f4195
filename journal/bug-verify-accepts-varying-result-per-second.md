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

Open. The finder proposes: List the units of throughput (op, flop, zones, cells, z, B and so on) instead of the physical
ones, so that an unknown unit gives `inconclusive`.

## Test

Case `verify-accepts-varying-result-per-second`, which is expected to fail.
