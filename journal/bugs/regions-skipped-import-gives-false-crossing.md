# A skipped import gives a false message across a checkpoint

## Found by

A tester.

## Symptom

Under regions, a plugin with its own profiling library of `MPI_Waitall` is loaded before librespare. The correct job
ends with status 1, and reports a message in flight.

## Cause

Since 30d133b2, the import that binds to the profiler has no hook. Its call is then not counted if the profiler forwards
through `RTLD_NEXT`, or if a later `MPI_Init` of Open MPI changes the binding.

## Fix

The hooks now lie behind the profiler, in the symbols of the MPI library (messages-under-regions.md).

## Test

The case `regions-skipped-import-gives-false-crossing`.
