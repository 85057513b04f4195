# `MPI_Abort` loses the stdout of a Python rank

## Found by

Tester of the clients.

## Symptom

With Open MPI, a Python rank prints its log and the reason for its failure, and calls `comm.Abort(3)`. There is no fault.

Promise: `respare run --ranks 4 -- python3 model.py` replaces `mpiexec` (docs/mpi.md), and after `MPI_Abort` everything that the ranks
wrote is published (docs/output.md).

Expected: the four lines, as under Open MPI's `mpiexec`. Got: status 3 and an empty stdout. Up to 8 KiB of the newest lines are lost.
A launcher that gives the rank a pipe would lose them too, so this is a difference from Open MPI's `mpiexec` only.

Frequency: every run. The control, with `python3 -u`, passes. 4d09dfa5 has it too.

## Cause

Open MPI's `mpiexec` gives a rank a terminal, so Python buffers by line; the agent gives it a pipe. `image/src/stdout_buffering.rs`
`imitate_mpiexec` corrects that only for C's `stdout`, whereas Python asks `isatty` before `MPI_Init`. `mpi-wrappers/src/abort.rs`
`abort_job` flushes nothing.

## Fix

With Open MPI, `MPI_Init` makes Python's stdout line-buffered too, unless it is redirected. A flush in `MPI_Abort` would miss the
other ranks' lines.

Left: a Python that is started after `MPI_Init`, or whose GIL that caller does not hold.

## Cost

One write per line, as under `mpiexec`.

## Test

Case `abort-loses-python-stdout`.
