# Sparse stores exceeded `ulimit -f` and `ulimit -v`

## Found by

Tester of the data plane.

## Symptom

Agents died of SIGXFSZ, or were fenced for a failed mapping.

## Cause

Every store was extended to 8 times its size.

## Fix

A store is extended only if the file fits its limit and all extensions take at most a quarter of the address space.
Otherwise each snapshot gets a pooled buffer.

## Cost

Under such a limit every epoch allocates and copies the whole state; not measured.

## Test

The case `store-extension-exceeds-resource-limits`.
