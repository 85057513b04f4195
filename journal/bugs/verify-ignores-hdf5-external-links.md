# Verify ignores hdf5 external links

## Found by

Tester of upgrades and verify.

## Symptom

A restore changes the target of an external link in an HDF5 file, such as the link of an index file to the latest step.

Expected: status 1. Got: "Data files: equal", "OK: the program restores exactly.", status 0, also with --strict. Nothing
is listed as not compared.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/verify/src/compare/dataset.rs, add_hdf5_group compares only what `Group::members` returns, which omits external
links (inferred from the result).

## Fix

A file with an external link is compared as bytes. A zero byte inside a character variable no longer equals a blank. See
[the design](../guessed-verdicts-design.md).

## Cost

Some verdicts that were `equal` are now `inconclusive`.

## Test

Case `verify-ignores-hdf5-external-links`.
