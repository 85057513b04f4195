# Shared mpi io input ends concurrent job

## Found by

Tester of public reports.

## Symptom

two jobs, such as members of an ensemble, only read one input through Open MPI's MPI-IO, as PnetCDF and parallel HDF5
do, in a directory that their user can write. Each job has over one node. No fault is needed.

Expected: both succeed, as under `mpiexec`. Got: one ends with status 1: "forcing.bin.locktest.0 was changed from
outside the job: the program has changed it too ...; give each job its own file", or "rank 0 cannot have its output
saved" for that name.

Frequency on 4d09dfa5: 4 of 4 runs (4 of 5 rounds; Open MPI 4 and 5); control 0 of 3 rounds. With one open per 10 steps,
2 of 5 pairs of jobs; with at most one per 40 steps, 0 of 4..

## Cause

at each `MPI_File_open`, also a read-only one, Open MPI 4 and 5 create, lock and remove `FILE.locktest.RANK`, whose name
is the same in every job. `staging/src/mpi_scratch_files.rs` `parse_scratch_name` knows only `FILE-JOB-PID.lock` and
`.shfp`, so the probe is staged and published as a short-lived version, and the two jobs' publications conflict
(inferred from the messages).

## Fix

`FILE.locktest.N` is a scratch file of MPI if `open` creates it with exactly Open MPI's flags, and while it is empty
(`mpi_scratch_files.rs`). It is not published, its lock excludes no other job, and another process's empty file of that name is
ignored.

Testing whether the call comes from the lower half was rejected, since a program with regions runs MPI natively.

## Cost

A program's own empty file with such a name and these flags is not published.

## Test

Case `shared-mpi-io-input-ends-concurrent-job`.
