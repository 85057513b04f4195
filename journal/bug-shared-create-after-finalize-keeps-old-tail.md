# Shared create after finalize keeps old tail

## Found by

Design review, then a tester.

## Symptom

Under `mpiexec`, two ranks make one request while MPI is active. After `MPI_Finalize` they ask for
`RESPARE_OUTPUT_CREATE | RESPARE_OUTPUT_SHARED` of an older file with 1,000 bytes, and write one byte each.

Expected: 2 bytes, as before `MPI_Finalize`, or without the first request. Got: 1,000 bytes.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

The arm `(false, Some(_))` of `UnprotectedOutput::get_path` in rank/respare/src/output.rs does nothing.

## Fix

Open. The finder proposes: Use `truncate_older_file` in all arms whenever the launcher identifies the run.

## Test

Case `shared-create-after-finalize-keeps-old-tail`, which is expected to fail.
