# Checking a site

## Problem

Inside an allocation, `respare verify` runs every rank on the batch host. A new user thus learned only at the first real failure
whether the site's scheduler, MPI and file system let a job recover.

## Options

| Option | Result |
|---|---|
| Let `verify` run the user's program on all nodes | Not done. `verify` restores the unstaged files that a run has changed, such as those in `/tmp`. It does that on its own host, so it would leave other hosts' files changed, and write their originals to this one. |
| Run `respare-ocean` on all nodes | It uses neither MPI nor images, which are what differs between sites. |
| Compile a small MPI program with the site's `mpicc`, and run that | Chosen, as `respare check-site`. The program checks its own messages, so one run suffices. |

The agent is killed through the scheduler's own remote start, since images give a rank virtual process ids. That is not a power
loss: the scheduler never sees the host as down. So the report says that this is not tested, and shows the launch's warnings about
`--no-kill` and shared steps. Slurm 22.05 does not show `--no-kill` if only `sbatch`'s command line had it, so its absence is a warning.

The first version took the layout from the parsed command, whose rank groups kept the first rank count. It used every host as a
member, and the recovery passed through a parity node instead of a spare. The case now checks the layout.

## Not done

`verify` does not yet pass its measured changed and packed fractions and its output to `plan`.
