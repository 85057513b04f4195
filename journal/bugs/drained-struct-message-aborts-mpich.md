# A drained struct message aborts MPICH

## Found by

Tester of MPI.

## Symptom

`MPI_Recv` of a 58 KB message with a mixed struct datatype aborted after any cut.

## Cause

A drained message was converted by a send of `MPI_PACKED` to the rank itself. MPICH splits that at fixed offsets, and
cannot unpack a segment that ends inside a field.

## Fix

`MPI_Unpack` stores the whole elements. A partial last element is packed, overlaid with the message's bytes and
unpacked. The send to itself remains for a truncation and for an element above 2 GiB. `MPI_Isendrecv` still sends packed
data. With such a type it is right on MPICH 5, also after a kill. On MPICH 4 that program crashes under `mpiexec` too, and
`MPI_Sendrecv_replace` aborts there, so a copy that keeps the datatype was written and discarded.

## Cost

A temporary copy of one element for a partial one.

## Test

Case `drained-struct-message-aborts-mpich`. `drained-message-fills-part-of-element` covers a partial element at
`MPI_BOTTOM`.
