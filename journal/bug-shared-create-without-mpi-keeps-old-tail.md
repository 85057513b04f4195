# Outside respare and without MPI, a shared `CREATE` keeps an older file's tail

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

The ranks overwrite the older file, since none of them removes it.

## Fix

Without `MPI_Finalize`, one rank can exit before another starts, so no marker file could be removed. The file's own extended attribute now holds
the run and the call that have truncated it. The run's identifier comes from PMIx, Open MPI or `srun`.

Left: Hydra has no such variable, and a file system can lack `flock` or extended attributes.

## Test

Case `shared-create-without-mpi-keeps-old-tail`.
