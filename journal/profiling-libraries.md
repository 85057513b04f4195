# Profiling libraries

## The problem
Darshan defines both `MPI_Init` and `PMPI_Init`, and finds the library's function with
`dlsym(RTLD_NEXT)`. The preloaded `MPI_Init` called the tool and expected to be called back through
`PMPI_Init`. The tool's lookup begins behind the preloaded library, so MPI started in the upper half,
and the job ran unprotected. In the other direction, the preloaded `PMPI_Init` never called a tool's, which
is the name that Open MPI's Fortran bindings use.

## Options
- Answer `RTLD_NEXT` in the `dlsym` interposer. glibc resolves it by the return address, so the result
  is not available to a wrapper, and `dlvsym` or a patched relocation would still bypass it.
- Patch the four entries of the MPI library itself, and then call the next definition of the name that
  the program called. Every path ends at one of those entries. Chosen; all other functions were already
  redirected in this way.

## Darshan 3.6.0
Two ranks on Open MPI 4.1 wrote one file by MPI-IO, and one each by stdio and by `write`, in 240 steps
with two node kills. Linked, preloaded for the job and preloaded for the ranks only, the files equalled
those of `mpiexec`, and so did the log's counts of writes and bytes for those three interfaces.

The log differs in two ways. The POSIX calls that MPI-IO makes are missing, since the lower half does not
load the tool. And the runtime's own opening of a stdio file adds one or two POSIX opens.
