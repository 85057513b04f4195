# Verify rejects throughput units

## Found by

Tester of fixes.

## Symptom

A correct program prints its throughput: "Mop/s total = 74888.30" (every NAS Parallel Benchmark), "FOM = 114974.08
(z/s)" (LULESH), or "118292.78 cells/s".

Expected: status 0, as on 4d09dfa5. Got: "Logs: inconclusive", "FAILED ... Fix the random seeds", status 1. It fails
safely, and --ignore-lines avoids it.

Frequency: 3 of 3; control 0 of 3.

## Cause

tools/verify/src/compare/line.rs, TIME_WORDS: `/s\b` was replaced by a list of numerators that lacks op, Mop, z, zones,
cells, atoms, particles, updates, bytes, LUP and others.

## Fix

The list of rates also has operations, zones, cells, bytes and similar units of work. Accepting every unit per second
except a list of physical ones was tried first, and [accepted results](verify-accepts-varying-result-per-second.md).

## Cost

A throughput in a unit that is not listed is inconclusive, and needs `--ignore-lines`.

## Test

Case `verify-rejects-throughput-units`.
