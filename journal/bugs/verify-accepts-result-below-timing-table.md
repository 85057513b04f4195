# `verify` accepted a varying result below a timing table

## Found by

The list of known issues.

## Symptom

A result that differs between plain runs is listed as a timing, with status 0, if it stands within 8 lines below a timing table.

## Cause

Every varying line continued the table.

## Fix

A line continues it only if it has a timing's label, a column of an earlier row, or the number formats of the row directly above, or begins three aligned rows.
Cost: a table in free format can now be inconclusive. It was not run on real models' logs. Left: a result with such a layout, and the first varying line below a heading.

## Test

The unit test `varying_result_below_a_timing_table_is_nondeterministic`.
