# `regions-miss-crossing-with-static-mpi`

## Found by

Journal; reproduced by a developer.

## Symptom and cause

With `libmpich.a`, a message that crosses a checkpoint call is lost in a restore, and the job exits with status 0. The program breaks
a documented rule of regions, which respare checks only with a shared MPI.

## Fix

The first verdict was that only a relink with wrappers could count the calls, since no symbol of a stripped executable says which code is `MPI_Send`.
That was wrong: a linker exports each symbol to which a shared library on its command line refers, even weakly. So librespare has a weak reference to
each hooked function, and puts a jump at its entry (`static_library.rs`). iced-x86 moves the replaced instructions. The hooks also give `MPI_APPNUM`.

The executable contains only the functions that it calls. Without `MPI_Test_cancelled` the hooks read MPICH's status themselves. Without the functions of groups, they
do not tell apart communicators from `MPI_Comm_create_group` or `MPI_Intercomm_create`, and do not count epochs of `MPI_Win_start`.

`message_patterns.c` ran with and without a crossing message as a stripped PIE, as a fixed-address executable with `librespare.a`, and without `-fno-lto`.
Nonblocking collective MPI-IO, whose internal messages now count, gave no false report.

A static Open MPI gets the same jumps; [messages-under-regions.md](../messages-under-regions.md) has the rule for its functions that call each other. No package has such a
library, so no test in CI does. With a static build of 4.1.4, two kinds of crossing message in `message_patterns.c` had passed with status 0, and are now refused. Its balanced
messages, `MPI_Sendrecv_replace` with `MPI_PROC_NULL`, and collective writes with OMPIO and ROMIO gave no false report. `MPI_APPNUM` was 0 instead of 3, and is now right in C and Fortran.

Left: other architectures, and an executable that was linked to an older librespare.
Link-time optimization could inline some calls, which would give a false report; that was not seen.

## Cost

About 300 weak references for the loader to look up, in every program with the C API; not measured. librespare.so with debug information grew from 14.8 to 16.2 MB.

## Test

Case `regions-miss-crossing-with-static-mpi`.
