# A log that stdout and stderr share had another order than under `mpiexec`

## Found by

Tester of unmodified programs.

## Symptom

With Open MPI, a rank that sent both streams to one file got alternating lines, where `mpiexec` gives blocks of stdout.
With MPICH, partial lines of stdout came too late.

## Cause

`MPI_Init` made every `stdout` line-buffered, as a compromise. Measured under their launchers, Open MPI 4.1 and 5.0 give a rank a
terminal, so glibc chooses the mode at the first write, by the descriptor of that moment. MPICH 4.0 and Intel MPI turn the
buffer off in `MPI_Init`, which under images reaches only the lower half's libc.

## Fix

The MPICH family gets an unbuffered `stdout`. For Open MPI:

| Option | Verdict |
|---|---|
| A real pseudoterminal | Not tried. The agent attributes stdout to steps through its pipe, and `srun` gives no terminal. |
| Undo the line mode in `dup2` | It cannot tell that mode from the program's own `setvbuf`, and misses `close` with `open`. |
| Replace `_IO_file_stat`, so that glibc takes a pipe on `stdout` for a terminal | Chosen. The choice stays with glibc, at the first write. |

Left: with Open MPI, a `stdout` that has a buffer before `MPI_Init` and still leads to the agent becomes line-buffered, even if
the program has asked for full buffering. One that is redirected to another pipe after `MPI_Init` counts as a terminal too.

## Cost

With MPICH, one `write` per `printf` instead of one per line, as under `mpiexec`.

## Test

The case `merged-log-order-differs`.
