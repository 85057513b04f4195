# `respare verify` skipped a wrong number that is labelled as CPU time

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

It listed the number as not compared, even if the plain runs agreed on all of its 17 digits.

## Cause

A restore does change a true CPU time, and runs can agree on one by chance, so the label alone decided.

## Fix

A time in seconds is compared if the plain runs agree on it although no clock could repeat it: it is at least 1 s, has 10
significant digits, and is neither a multiple of 1 ms nor the mean of up to 1,000 multiples of 10 ms.

Left: a shorter number with such a label, a memory usage and a process id are still skipped and listed; see
`verify.md`.

## Cost

Up to 1,000 multiplications for each such number; not measured.

## Test

The case `verify-skips-wrong-cpu-time-value`, and the unit test `duration_is_compared_if_plain_runs_agree_on_nanoseconds`.
