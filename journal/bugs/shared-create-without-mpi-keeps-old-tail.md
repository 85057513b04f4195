# Outside respare and without MPI, a shared `CREATE` keeps an older file's tail

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

The ranks overwrite the older file, since none of them removes it.

## Fix

Without `MPI_Finalize`, one rank can exit before another starts, so no marker file could be removed. The file's own extended attribute now holds
the run and the call that have truncated it. The run's identifier comes from PMIx, Open MPI or `srun`.

Intel MPI has `I_MPI_HYDRA_UUID`. MPICH's Hydra has no such variable, and asking its PMI server would make the rank a PMI client that never finalizes.
Its proxy is an ancestor of the rank: on one host its process id and start time identify the run, and on several its `--control-port`, which is random
unless a port range is set. Without `flock` or extended attributes, a `mkdir` lock guards a marker file beside the name, which stays.

Left: a launcher that identifies no run, and a request after `MPI_Finalize`.

## Test

Case `shared-create-without-mpi-keeps-old-tail`.
