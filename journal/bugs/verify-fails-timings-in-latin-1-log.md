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

A file with lines and without binary control codes is text. Each invalid byte is escaped with U+FFFF, so Latin-1 never
equals UTF-8.

## Cost

None.

## Test

Case `verify-fails-timings-in-latin-1-log`, and `text_in_latin_1_is_compared_by_field_and_differs_from_utf_8`.
