# Verify fails timings in latin 1 log

## Found by

Tester of upgrades and verify.

## Symptom

A correct program prints its wall time, and on another line one byte that is not UTF-8, such as a degree sign in
Latin-1.

Expected: status 0. Got: "stdout/rank-0.log, from byte 39", "Logs: inconclusive", status 1. --ignore-lines, which the
message advises, has no effect.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/verify/src/compare/part.rs, Part::from_bytes compares a whole file as bytes if it is not valid UTF-8, although
compare_outputs counts it as a log.

## Fix

Open. The finder proposes: Decode a file without NUL bytes losslessly, for example by escaping invalid bytes, and
compare it as text.

## Test

Case `verify-fails-timings-in-latin-1-log`, which is expected to fail.
