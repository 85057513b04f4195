# A job hung if only some ranks called the hook of `MPI_Finalize`

## Found by

A tester, in the fix of [MPICH's race under regions](mpich-finalize-hangs-over-tcp.md). No release has it.

## Symptom and cause

Under regions with MPICH over UCX, one rank called `MPI_Finalize` directly and another through `dlsym`. Only the first sent the two
agent barrier requests, so the ranks ran different numbers of PMI barriers, and the job never ended.

## Fix

Each round of the barrier says whether any rank has entered it with an agent barrier request. A `barrier_in` takes part in such rounds,
and completes only in a round without one. The relay of `--mpi-launcher` does the same before it forwards a `barrier_in` of PMI-1.

Left: ranks without the hook keep MPICH's own race among themselves. The relay does not do this for a fence of PMI-2.

## Cost

One byte per node and barrier. With `--mpi-launcher`, one more exchange between the agents per barrier of PMI-1; unmeasured.

## Test

Case `regions-unhooked-finalize-hangs`, with MPICH 4 and 5, and with and without a launcher.
