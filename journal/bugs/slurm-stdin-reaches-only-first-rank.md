# Under Slurm, only rank 0 gets the stdin that `srun` broadcasts

## Found by

Tester of the clients.

## Symptom

A job script has `srun ./model < parameters`, and every rank reads stdin, which `srun` gives to all tasks by default. The user
replaces `srun` with `respare run`. There is no fault.

Promise: "In a Slurm job script, the same `respare run` replaces `srun`", with no change to the program (README.md), and no wrong result
(B12). docs/running.md says that rank 0 gets stdin (R17). No page says that the other ranks lose theirs, or that this differs from `srun`.

Expected: `viscosity_sum=500` as under `srun`, or status 2 and a message. Got: `viscosity_sum=350`, status 0 and no warning. Rank 1
reads the end of the file, and keeps its default. A Fortran `read(*, nml=...)` without `iostat` would end the job instead.

Frequency: every run. The control, in which rank 0 reads and broadcasts the value, passes. 4d09dfa5 has it too.

## Cause

respare follows Open MPI's `mpiexec` in every launch: `supervisor/src/launch.rs` gives each rank `/dev/null`, and
`cli/src/stdin/mod.rs` replaces that only for rank 0. Every agent already has the bytes, from the copy in the job directory.

## Fix

If the job's first launch is in a Slurm job, and stdin had ended at its start, every other rank gets its own descriptor of the
node's copy, as a file. Images and regions save that position as they do for rank 0. A script that had used `mpiexec` in a Slurm
job, whose other ranks relied on an empty stdin, now gives them the bytes.

Left: with `--mpi-launcher`, with `respare verify --method step`, or for a pipe that is still open at the start, only rank 0 gets
stdin. Cost: one open per rank.

## Test

Cases `slurm-stdin-reaches-only-first-rank` and `restore-keeps-broadcast-stdin-position`.
