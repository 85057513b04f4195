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

Open. The finder proposes: Add each link with its target to the header, or compare such a file as bytes.
format_characters also makes NUL and blank equal in NetCDF-4 character variables.

## Test

Case `verify-ignores-hdf5-external-links`, which is expected to fail.
