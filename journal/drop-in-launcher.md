# The command lines of mpiexec and srun

## Problem

payu, CIME and Cylc suites build the launcher's command line themselves. `respare run` refused payu's `--chdir`,
`-map-by ppr:N:node`, `--mca` and `--bind-to`, and CIME's `--label`, and needed `--ranks` although `-n` gave every count.

## Options

| Option | Result |
|---|---|
| Accept these flags in `respare run` | `-c`, `-N`, `-l` and `-d` mean different things to `mpiexec` and `srun`, so the command must know which one it replaces. |
| Links named `mpiexec` and `srun` on `PATH` | respare calls `srun` itself, and `--mpi-launcher` can call `mpiexec`. |
| Subcommands that translate the line, and execute `respare run` | Chosen. Agents, spares and take-overs see only the options of `run`. |

A flag is ignored only if respare always does what it asks for. One that would move ranks to other nodes, such as
`--map-by node` or `-m cyclic`, is refused, since the grouping decides the order of MPI's reductions. Flags that only move a rank
among its node's cores are mapped to the nearest `--bind`.

`--label` could have been refused, but three lines of CESM's machine files pass it. The merger applies it, since it alone knows each
line's rank, and the ranks' logs stay as the program wrote them.

## Results

Of the 23 distinct `mpiexec`, `mpirun` and `srun` lines in CESM's machine files, 21 are translated; 4 of those bind ranks, and
so need several hosts. One has no `-n`, and one passes `-d` to `srun`, where it means a dependency. CIME itself was not run,
and `aprun`, `ibrun`, `mpibind` and `mpiexec_mpt` have no translation.

payu 1.3.4 ran two test submodels of 4 and 1 ranks in a job of OpenPBS, with `runcmd: respare mpiexec`, `npernode`, `--mca` and
`--bind-to`. One worker lost power. payu archived the run, and its histories and stdout equalled those of a run with Open MPI's
`mpiexec`. The job script called `payu-run`, since `payu run` submits with resources that only Gadi's PBS has.
