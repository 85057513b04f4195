# Reduction order

A restore starts a new MPI library. Any choice of algorithm that depends on the calls made so far
therefore changes the bits after a failure.

## What was found
`reduction_order.c` repeats 5 kinds of reduction at 3 sizes 24 times on new communicators, with ranks
arriving in a changing order, as 4 ranks on one node and as 5 ranks on two.

| MPI | Without a pin | Cause |
|---|---|---|
| MPICH 5.0.2, MVAPICH 4.1 | Changes on one node | `MPIR_CVAR_POSIX_NUM_COLLS_THRESHOLD`, default 5 |
| MPICH 4.0.2, Intel MPI 2021.18 | Constant | Both contain the same threshold, so the pin covers them too |
| Open MPI 4.1.4, 5.0.11 | Constant | |

MPICH's source shows two more dependencies: shared-memory collectives fall back to another algorithm
once `MPIR_CVAR_COLL_SHM_LIMIT_PER_NODE` (64 MiB) is used up, by whichever communicators came first;
and their tree follows the host's topology if `HYDRA_USER_PROVIDED_BINDING` is set.

## Options
1. Never use shared-memory collectives (a huge threshold). Constant, but it differs from a plain
   `mpiexec` run at every call after the fourth.
2. Always use them. It differs from a plain run only in a communicator's first four collectives, of
   any kind, which in a model are usually broadcasts. Chosen; the test compares with `mpiexec`. The
   threshold is `INT_MIN`, because the counter is an `int` that wraps. The memory limit is raised
   to the largest value whose product with 1,024 fits an `int`. A short-lived communicator now sets
   up shared memory at its first collective; that cost is not measured.

HCOLL, UCC, Open MPI's `adapt` and Intel's external collectives and tuner are turned off as a
precaution, without a reproduction: there is no fabric here, and `I_MPI_TUNING_MODE=auto` did not change
any result of the test. `I_MPI_CBWR` is not set, since Intel MPI was constant without it.

MVAPICH2 2.3 builds its two-level communicator after 16 collectives (`shmem_coll_count_threshold`).
Its source has no variable for the number, and counts only if `MV2_USE_SHMEM_COLL` is on, so that is
pinned to 0, as is MVAPICH 3's `MVP_USE_SHMEM_COLL`. No build was available: this is read, not run, and
its sums can differ from those of a plain run with the default setting.

The pins first were defaults, so a site's module file could bring the wrong bits back. Now the agent
overwrites them, the lower half sets them again after any wrapper script, and a rank with regions, whose
MPI has started by then, refuses a changed value.

## Why the first four collectives still differ
Two ways to match `mpiexec` there were examined in the source of MPICH 5.0.2, and neither was built.

- Keep the counter in the image, and set the threshold through `MPI_T` before each call. There are two
  counters, one on the communicator and one on its node's part. A call adds 0, 1 or 2 to one of them, by
  the layout, the size, the operation and two tuning files that a site can replace. The wrappers would
  have to copy that selection for each release.
- Leave the threshold alone, and repeat a communicator's first calls after a restore. The library's
  constructors, including the runtime's own, run collectives on the parent. One missed call would make a
  restored run differ from an uninterrupted one, which is worse than the present difference.
