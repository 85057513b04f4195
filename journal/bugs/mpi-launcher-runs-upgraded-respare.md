# MPI launcher runs upgraded respare

## Found by

Tester of the operator's tools.

## Symptom

Another build is installed over the running one, as by `apt install` or `make install`, during a job with `--mpi-launcher`. Then one worker dies.

Promise: G41, "Installing respare again during a job does not affect its recoveries". Without `--mpi-launcher` a job survived the same (1 run).
The known issues do not have this remainder of mpi-launcher-uses-replaced-respare-executable.md.

Expected: status 0. Got: status 1, "rank 0 lost --mpi-launcher, which ended with exit status: 2, after 4 restarts".

Frequency: 2 of 2 with 4d09dfa5 as the other build, once with `mpiexec.mpich` and once with `srun --mpi=pmi2`; 2 of 2 with the case's stand-in;
control 0 of 1, and 0 of 1 with the same build. `OTHER_RESPARE=PATH` makes the case use a real one. 4d09dfa5 fails the case too.

`--spares-on-demand` has the same mistake: after an upgrade from 4d09dfa5, its spare job ran the new build, and never joined ("the peer speaks
protocol version 5"). Such a job gets no further spare (1 run).

## Cause

node/process-manager/src/launcher/mod.rs (`start_launcher`), cli/src/agent/mod.rs (`format_srun_launcher`) and cli/src/run/spare_jobs.rs
(`set_spare_commands`) start respare by its installed path. A copy of the job's executable in the job directory would serve all hosts.

## Fix

Each worker compares its executable with the installed file before the launcher starts. If they differ, it links to its own in `/proc`, and the launcher starts
the proxies through a shell that finds the link on its host (`launcher/executable.rs`). `srun-step` uses worker 0's link. A copy in the job directory was rejected,
since that can be mounted `noexec` and need not be shared.

Cost: one more allgather per generation with `--mpi-launcher`. Left: `--spares-on-demand`, whose new host has no process of the job's build.

## Test

Case `mpi-launcher-runs-upgraded-respare`.
