# A detached Python stdout raises an exception in `MPI_Init`

## Found by

Tester of the fixes.

## Symptom

A regression of b37cc3e4, with Open MPI and no fault. Before it imports `mpi4py.MPI`, a program sets the encoding of its stdout with
`sys.stdout = io.TextIOWrapper(sys.stdout.detach(), ...)`. Every rank then prints a traceback with "ValueError: underlying buffer
has been detached". If the program has a `sys.excepthook` that exits, as MPI programs do to avoid a hang, the job ends with status 1.

Expected status 0 and no traceback, as under `mpiexec`. It shows every time, and not without `detach`. The build before the fix
(d707c607) passes.

## Cause

`buffer_python_lines` in crates/rank/image/src/stdout_buffering.rs reads `sys.__stdout__.closed`, which raises on a detached stream.
`PyRun_SimpleString` passes any exception to `sys.excepthook`.

## Fix

The statement catches every `Exception`.

## Cost

None.

## Test

Case `detached-python-stdout-fails-mpi-init`.
