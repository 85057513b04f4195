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

Any word before `/s` is a rate again, except for physical units such as `m` and `kg`. The list of numerators, which the
fix of [the verdicts](guessed-verdicts-design.md) had added, could never be complete.

## Cost

A varying result in a unit per second that is not listed counts as a timing, as on 4d09dfa5.

## Test

Case `verify-rejects-throughput-units`.
