# The order of buffered stdout depended on the epochs

## Found by
tester of the C, Fortran and Rust APIs

## Symptom
Under regions, Python's output and that of a second C stream was merged differently in each run.

## Cause
Those buffers were flushed only at cuts, so their bytes got the step of the cut.

## Fix
Under regions, each checkpoint call of the C API flushes Python's streams and all C streams.

## Cost
One fflush(NULL) per checkpoint call under regions, and two method calls in Python; not measured.

## Test
The case `stdout-flushed-only-at-cuts`.
