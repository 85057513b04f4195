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

After `MPI_Finalize`, a request checks the marker in `.respare-create` and then truncates by the file's extended attribute. A rank that has asked in the
last step sets that attribute before it closes the directory, so a later rank keeps its bytes. Using `truncate_older_file` in all arms was rejected: without extended
attributes it leaves a marker file beside every shared output.

Left: on a file system with `flock` but without extended attributes, such a request keeps the tail.

## Cost

Counted: one `setxattr` per shared file of the last step.

## Test

Case `shared-create-after-finalize-keeps-old-tail`. In the variant `mixed`, the first writer has exited before the second asks.
