# `unprotected-shared-create-keeps-old-tail`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of unprotected-shared-append-overwrites.
- Class: wrong result. Priority: P1. Promise: A10.
- Trigger: Under mpiexec, RESPARE_OUTPUT_CREATE | RESPARE_OUTPUT_SHARED must replace a longer, older file. CONTROL=1 runs
- the program under respare.
- Expected 16 bytes; got 1000.
- Cause: see journal/bugs/unprotected-shared-append-overwrites.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

The first rank that asks for the name in a step removes the older file, under a lock in `.respare-create/`. While MPI is
active, `respare_finalize` leaves the closing of this directory, and of those of shared appends, to an exit handler.
`MPI_Finalize` then keeps it until every rank has asked, without the barrier that once deadlocked programs. That also
keeps a late rank from splitting an `APPEND` record.

Left: without an active MPI, without `flock` or in a read-only working directory, the ranks still overwrite the older file.

## Cost

Outside respare, one lock per shared `CREATE`. Not measured.

## Test

Cases `unprotected-shared-create-keeps-old-tail` and `unprotected-late-rank-splits-shared-output`.
