# Under Slurm, a redirected Fortran log differs from that of srun, and is 13 times slower

## Found by

Tester of the fixes to ranks and hard links.

## Symptom

In a Slurm job, `respare run` replaces `srun` for a gfortran program with MPICH, whose wrapper has `>> log 2>&1`. There is no fault.

Promise: "In a Slurm job script, the same `respare run` replaces `srun`" (README.md), with the files of a plain run.

Expected: the log of `srun`, which does not set `GFORTRAN_UNBUFFERED_PRECONNECTED`. Got: the same lines in another order. Also, 2 million `print`s to
a redirected log took 37.5 s instead of 2.9 s (one run each, on shared CPUs). They take 1.4 s buffered, and 4.4 s under `mpiexec.mpich`.

Frequency: every run. The control, which sets the variable for both, passes. This is a regression of a080f9b1: the build before it and 4d09dfa5 pass.

## Cause

`rank/image/src/stdout_buffering.rs` `find_hydra_default` tests only `PMI_SERVER`, which the agent also sets when its ranks stand for the tasks of
`srun` (`RankEnvironment::has_slurm_tasks`). Each record then is a write of its own to a staged file.

## Fix

That default applies only without `SLURM_JOB_ID`. Cost: in a Slurm job, `MPI_Abort` loses the buffered lines of such a log, as under `srun`.

## Test

Case `slurm-unbuffers-redirected-fortran-stdout`.
