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

After `MPI_Finalize`, a rank that has held `.respare-create` since MPI was active checks the marker there, and then truncates by the file's extended attribute. Any other rank can have
missed the marker of one that has exited, so it keeps the file.

Setting that attribute on every shared file of the last step was tried. It covered all ranks, but left the attribute on the results of ordinary runs, which
`output-path-derived-and-unlinked` noticed. Using `truncate_older_file` in all arms does the same, or leaves a marker file.

Left: the tail stays without extended attributes, or if the rank's earlier requests were no shared creations. A rank whose first request of all follows `MPI_Finalize` truncates
what another has written before it in the same step, as it did before.

## Cost

None.

## Test

Case `shared-create-after-finalize-keeps-old-tail`. In the variant `mixed`, the first writer has exited before the second asks.
