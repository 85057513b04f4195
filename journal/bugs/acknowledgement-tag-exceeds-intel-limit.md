# A cut's acknowledgement exceeds Intel MPI's tag limit

## Found by

Tester of the clients.

## Symptom

With Intel MPI on several nodes, `MPI_TAG_UB` is 524,287. A rank has more requests than that: persistent ones, or short sends that it has
not yet awaited or never awaits. A cut then meets one of its synchronous sends. There is no fault.

Promise: images save requests of every kind (docs/mpi.md), and a cut never ends the job.

Expected: status 0 and the result of `mpiexec`. Got: `Invalid tag, value is 600003` in the runtime's own `MPI_Irecv`, and status 4 with
`rank 0 called MPI_Abort`. A program that never awaits its sends gets there only after hours.

Frequency: every run, also with `MPI_Send_init`. The control, with one request, passes. 4d09dfa5 has it too.

## Cause

`mpi-wrappers/src/point_to_point.rs` `get_acknowledgement_tag` adds the request's table index to the first tag. That index can be
2^26, and the standard guarantees only 32,767 tags.

## Fix

A drain gives each synchronous send the smallest tag that no request awaits.

## Cost

One pass over the requests per drain.

## Test

Case `acknowledgement-tag-exceeds-intel-limit`.
