# Verify rejects utc timestamp

## Found by

Tester of fixes.

## Symptom

A correct program prints an ISO 8601 time in UTC, "2027-01-10T07:29:19Z", as `date -u +%FT%TZ` and many loggers do.
NetCDF attributes such as `date_created` use the same patterns (not run).

Expected: status 0, as on 4d09dfa5. Got: "Logs: inconclusive", "FAILED ... Fix the random seeds", status 1.

Frequency: 3 of 3; control 0 of 3.

## Cause

tools/verify/src/compare/line.rs, DATE: both time patterns now end with `\b`, and there is no word boundary between "19"
and "Z". The time becomes SHORT_TIME "07:29" and an unlabelled number. "19.123Z" fails likewise.

## Fix

Letters may follow the seconds.

## Cost

None.

## Test

Case `verify-rejects-utc-timestamp`.
