# MPICH over UCX reports success for a failed receive

## Found by

Testers saw a rank pass `MPI_Waitall` with wrong data after it had lost its peer. A developer reproduced it with a TCP reset between the
header and the data of a long message.

## Symptom

The receive returned `MPI_SUCCESS` and the full count, with an unchanged buffer. MPICH 4.0 and 5.0 do that under `mpiexec` too. If the
program then exited with an error status, the job ended without a rollback, and published a file with the wrong data.

No epoch held such data in 8 runs of a program that continued, with 3 to 8 ranks: the sender failed or hung first, and the job rolled back.

## Cause

MPICH's completion callbacks treat every status of UCX as success, except cancellation and truncation.

## Fix

Those callbacks call `ucp_request_release`, which `crates/preload/ucx/src/errors.rs` intercepts. After any other error the rank waits 10 s
and aborts, which causes a rollback. The delay lets a peer's own failure or exit be reported first. The check is off with other
libraries, and from the first disconnection on, since `MPI_Finalize` also releases failed disconnections.

The first version knew MPICH by two sonames. Now it examines the object that defines `PMPI_Comm_size`, and takes a process without one for a static MPICH.
The variants of the case with regions had run under images, since they lacked `--snapshot regions`.

A static UCX has no symbol to intercept, and keeps the behavior of `mpiexec`. The case's program, linked to Debian's `libmpich.a` and `libucp.a`, logged
4,194,304 wrong bytes under plain `mpiexec` in 3 of 3 runs with the reset, and none without it.

With regions, another thread might see the completed request
during the delay; that is not tested. Neither is RDMA.

## Cost

Two function calls per released request; not measured. The rollback begins up to 10 s after the reset.

## Test

Case `failed-ucx-receive-reports-success`.
