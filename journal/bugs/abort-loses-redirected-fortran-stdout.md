# `MPI_Abort` loses the redirected stdout of a Fortran rank

## Found by

Tester of the clients.

## Symptom

With the MPICH family, a wrapper gives each rank of a gfortran program a log, as in `exec ./model > log.$PMI_RANK 2>&1`. One rank
calls `MPI_Abort`. There is no fault.

Promise: a job leaves the files that it would leave under `mpiexec` (O1), and after `MPI_Abort` everything that the ranks wrote
is published (O10).

Expected: the other rank's log has all four lines, as under `mpiexec.mpich`. Got: an empty log. Each killed rank loses up to
8 KiB of its newest stdout and of its newest stderr. A job that succeeds has a log with other bytes than under `mpiexec`: the
lines of stdout and stderr are not in the program's order. Slurm's `srun` buffers them too, so this is a difference from the `mpiexec` of
MPICH 4, MPICH 5 and Intel MPI, each of which sets the variable below.

Frequency: every run. The control, which exports that variable, passes. 4d09dfa5 has it too.

## Cause

Hydra gives each rank `GFORTRAN_UNBUFFERED_PRECONNECTED=y`. `process-manager/src/pmi.rs`, which sets `MPI_LOCALNRANKS` and Hydra's other
variables, omits it, so libgfortran buffers units 0 and 6 if they lead to a regular file. `image/src/stdout_buffering.rs`
`imitate_mpiexec` corrects only C's and Python's stdout. libgfortran reads the variable at its start, before `--mpi auto` knows the
library, and Open MPI's `mpiexec` does not set it.

## Fix

The preloaded `getenv` returns `y` for that variable if it is unset, the agent serves PMI-1, and the process has loaded a library
of the MPICH family (`find_hydra_default`). So it works behind a wrapper, and Open MPI's programs stay buffered. Left: a Fortran
tool without MPI, and a static MPI.

Cost: one write per record of such a log, as under `mpiexec`, and one string comparison per `getenv` of an unset variable.

## Test

Case `abort-loses-redirected-fortran-stdout`.
