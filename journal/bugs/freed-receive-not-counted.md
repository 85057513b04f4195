# A completed and freed receive counted as in flight

## Found by
tester of the C, Fortran and Rust APIs

## Symptom
A legal program ended with status 1.

## Cause
`MPI_Request_free` dropped the receive from the ledger.

## Fix
The hook asks `PMPI_Request_get_status`, and counts a completed receive.

Left: A receive that ends with MPI_ERR_TRUNCATE, and a send that is really canceled, still count as in flight.

## Cost
One MPI call per freed receive.

## Test
The case `freed-receive-not-counted`.
