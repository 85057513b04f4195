# Trials on models that we did not write

## Unmodified programs with process images

Each program ran on 4 ranks, one per node, with one parity node. A random worker node was killed up
to 0.4 s after a saved epoch, 10 times, mostly in the first third of the run. All files and stdout were
compared with a plain `mpiexec` run, two of which agreed. Lines with timings, dates and process ids were
left out, and HDF5 files were compared by dataset and attribute. Each row is one run, on the commit of
its time. The host had a load of 70 to 130 on 32 cores, so no times are reported.

| Program | MPI | What it exercises | Result |
|---|---|---|---|
| ROMS, UPWELLING | Open MPI 4.1, `mpif.h` | NetCDF-4 history, averages and diagnostics | 4 files identical. The restores fell at collectives 8 to 1,107 of more than 4,500, so in or soon after its initialization. |
| MITgcm, baroclinic gyre | MPICH 4.0 | Classic NetCDF per rank, pickups | 120 files identical |
| Debian's `lmp`, peptide | Open MPI | PPPM, Langevin, its script on stdin | 6 files identical |
| mpi4py, numpy and h5py | Open MPI | BLAS threads, an open HDF5 file, buffered logs | 9 files identical |
| Debian's `gmx_mpi -reprod -npme 1` | Open MPI | No all-rank collective in its loop | 5 files identical; `state.cpt`, which holds a date, was not compared |
| miniWeather | Open MPI, `use mpi` | Parallel NetCDF | `output.nc` identical |
| CloverLeaf | MPICH 4.0 | 2 OpenMP threads per rank | 19 files identical |
| Debian's `pw.x`, molecular dynamics | Open MPI | Pools, scratch files | 19 files identical |

`respare verify --ranks 2 --restores 3` accepted a smaller ROMS in 4 of 4 tries, with no pattern.

| Failure in the first attempt | Cause | Resolution |
|---|---|---|
| Every program of Debian's MPICH was refused for System V IPC. | UCX creates and removes a segment when it is loaded. | A segment is an obstacle only while it exists. |
| CloverLeaf was refused for a pending signal 33. | The audit saw the signal that suspends threads. | The audit skips it. |
| ROMS crashed in its last report, even with no kill. | Reserving the address gaps raises `VmPeak` to about 100 TiB, and ROMS reads it into 32 bits. The kernel cannot reset it. | The program gets a copy of `/proc/self/status` in which `VmPeak` equals `VmSize`. Only `open` and `fopen` are covered; not reserving the gaps would be better. |
| GROMACS's log lacks its list of PCI devices. | respare's default for `HWLOC_COMPONENTS` presumably reaches the program's own hwloc too. | Those 4 lines were left out of the comparison. Since 0.3 the default reaches only MPI. |

## MOM6 and ROMS, version 0.3

Both were built with gfortran 12 and Open MPI 4.1, and ran on 4 ranks with files published in place. The host was
heavily loaded, so no times are reported. Files with timings were left out, and so was the date in ROMS's `history` attribute.

| Trial | Result |
|---|---|
| MOM6 `benchmark`, 10 days, 6 worker kills; twice, and once with 4 kills in blocking mode on 2 ranks per node | 26 files and 41 energy lines identical to `mpiexec`'s |
| ROMS `BENCHMARK`, 600 steps, 6 kills; twice | 5 files and 601 energy lines identical |
| Two chained MOM6 segments under Slurm with preloaded Darshan and nscd. Only the `srun` line changed, and a worker node died in each. | Both `COMPLETED`; 38 files and 50 energy lines identical; both Darshan logs parse. The first attempt was refused for Darshan's mapped log, whose descriptor is closed; images now save it. |
| `scancel` in a segment, then the same script again | The periodic restart equals the plain run's, and the next job needs no option. `ocean.stats` is empty, as under `mpiexec`, because MOM6 does not flush it. |
| MOM6 with a fatal parameter | Status 1 and the same files as under `mpiexec` |

What respare adds between epochs was counted as the difference between two run lengths, with 4 ranks on one node:

| Count | MOM6, 192 steps | ROMS, 60 steps |
|---|---|---|
| Page faults under `mpiexec`, and under respare | 200,000 and 204,000 | 93,000 and 93,000 |
| MPI calls per rank and step | 540 | 2,140 |
| `sched_yield` under `mpiexec`, and under respare | 0 and 345,000 | 0 and 306,000 |
| Added calls on files | about 500 | 13,500 `lseek` and `statx`, beside 4,700 writes |

MOM6's faults come from glibc's trimming of the heap, with 50 calls of `brk` per rank and step. The yields are those of
the wrappers' waiting loop, so their number grows with the host's load. Both models took their first epoch during
initialization, MOM6 with 14 MiB of state and ROMS with 165 MiB of about 750.

## Registered regions, version 0.1

Both models were built outside this repository with gfortran 12 and Open MPI 4.1. Each ran on 4 ranks
while worker nodes were killed, every second one together with a parity node. The output was compared
byte by byte with that of the **unmodified** source under a plain `mpiexec`. The host was heavily
loaded, so no times are reported.

| Model | Lines added or changed | Restored at steps | Result |
|---|---|---|---|
| miniWeather (Fortran, MPI; 400 x 100 cells, 4,800 steps) | 20 | 37, 149, 163, 327 | `output.nc` (52 MB) is identical. Stdout differs only in its `CPU Time` line. |
| MITgcm `tutorial_baroclinic_gyre`, 180 steps, background mode | 7, and a new file of 124 | 9, 16, 30, 35 | All 48 data files are identical, NetCDF time means and pickups included. |
| The same, blocking mode | | 3, 65, 161 | All 48 are identical, and so is every `%MON` line. |
| The same, after the fixes that `respare verify` prompted | | 47, 91, 148 | The same. |

MITgcm's output periods were shortened so that restores fall inside its averaging windows of 45 and 30
steps.

Both trials were rebuilt from this page after the guards on file writes and input positions were added.
The rebuilt miniWeather changes 18 lines and runs 2,400 steps. The rebuilt MITgcm changes 7 lines, adds
a file of 122, and writes more pickups. Neither needed a change for the guards.

| Model | MPI | Restored at steps | Result |
|---|---|---|---|
| miniWeather, background mode | Open MPI | 28, 131, 1503, 1720 | `output.nc` (51 MB) and stdout are identical, apart from `CPU Time`. |
| MITgcm, background mode | Open MPI | 8, 20, 32, 84 | All 76 files beside `STDOUT.*` are identical, and so is every `%MON` line. |
| MITgcm, blocking mode | MPICH 4.0 | 44, 74, 82, 102 | The same. |

miniWeather did not run on MPICH, because Debian builds PnetCDF for Open MPI.

## miniWeather: registered arrays

It registers `state`, `etime`, `output_counter` and two `SAVE` variables, which had to move out of
their procedures. Its PnetCDF code is unchanged: all ranks grow one file by relative path, and a
resumed run creates that file again before its first checkpoint call.

`respare verify` passes. With the record counter `num_out` unregistered it reports `output.nc, from
byte 7`. With `direction_switch` unregistered it passes, correctly: this version never changes it.

## MITgcm: pickup files

The model writes and reads its pickup with `mdsioLocalDir` pointed at respare's directory for just
those calls. The rest of the added file handles these obstacles:

| Obstacle | Resolution |
|---|---|
| File names contain `nIter0`, so an ordinary restart writes other files. | `nIter0` has the restored step only during `INITIALISE_VARIA`; the time loop starts later instead. |
| The pickup omits the accumulators of the time means and the A/B pickup counter. | Five registered variables. |
| The NetCDF package keeps its files open, and its record counters in `COMMON` blocks. | 17 registered tables. The files are synced at each save. A resumed process closes them before its first checkpoint call and opens them after it. Each rank warns once that it holds a NetCDF file open. |
| The repeated initialization found the published `grid.*.nc`, appended to it and stopped: "variable 'rC' is already defined". | A resumed process initializes under another directory prefix, which is discarded. |
| Resumed at step 0, the model starts cold and reads no pickup, which the library refused. The kills had missed this; `respare verify` found it. | **Product:** restart files may stay unread at step 0. |
| A pickup that is written before the first step of a process has 0 for `EtaH`, because only a step sets `etaHnm1`. `respare verify` found this too. | One more registered variable. |
| After a restore at step 9, the monitor reported 0 for three `trAdv_CFL` values, which it keeps in a `COMMON` block. | One more registered variable, in the rebuilt trial. |
| Concurrent `respare verify` commands killed each other's ranks, because they shared a job identifier. | **Product:** the identifier is random. |

Hiding the published output from a repeated initialization would remove the fourth obstacle, but would
break every model that reopens its history file when it restarts. The guide describes the case instead.

Two differences remain, neither in a data file:

- `STDOUT.*` holds timings and counts of barriers and timer starts.
- Ranks race for the directory names `mnc_test_000N`, in plain runs too, so files were matched by
  their own names.

`respare verify` finds no difference in MITgcm's state, but exits with status 1 because of the counts
in `STDOUT.*`. It ignores the NetCDF files, whose directories vary between plain runs.

## Common I/O patterns

The two models use few of the ways in which programs read and write. We therefore wrote 210 small
cases in C, C++, Fortran, NetCDF, MPI-IO (both families) and shell wrappers. Each runs 120 steps on one
rank, or on two with MPI, with three kills, and its files and stdout are compared with a plain run's.
The cases are not in this repository.

Before the guards, about a third of them finished with exit status 0 and wrong output, mostly without a
message. The manual listed many of those as limits, but not these:

| Pattern | Effect before the guards | Now |
|---|---|---|
| A formatted Fortran stream that stays open | All but two records became NUL bytes. | Identical |
| A Fortran program in `{ echo text; ./model; } > log` | A line was lost. | Identical |
| `INQUIRE` of `POS` or `NEXTREC` | The count started again at 1. | Identical |
| A NetCDF file that the initialization creates and holds open, synced at every step | All records before the last restore became fill values. | Error |
| `MPI_File_write` and `MPI_File_write_ordered` on a file that stays open | The file differed. | Error |
| Input from a pipe | The result differed. | Error |
| `realpath` of a new directory; running a copied program | The job failed, as the manual said. | Identical |

With the guards, 159 cases are identical, 43 stop with an error, and one warns that it cannot create a
symbolic link. Seven still differ silently. [The manual](../docs/output.md) lists them, and
`respare verify` fails on each:

- a file without a name that carries data across steps (3 cases);
- an initialization that reads a file which the job has rewritten (2);
- an unprotected flag that chooses between `"w"` and `"a"`;
- a background `gzip` that outlives its step.

Another 57 cases looked for false errors, with the remedies that the messages name among them. None
gave wrong output. Most cases that pass also ran under `respare verify --restores 120`, which restores
every step. These two rounds found:

| Finding | Resolution |
|---|---|
| A restore at the step that starts the next file of a series ended a correct program. | Fixed. |
| A restore one record after the rewind of a cyclic input was taken for a second skip. Three kills had missed it. | Fixed. |
| `respare verify` reported temporary files that a step creates and removes. | It ignores empty ones. It still fails if its own restore interrupts a step that has written one. |
| The remedy for an open NetCDF file did not say to reopen it after the first checkpoint call. | Reworded. |
| A Fortran status file that every step opens, rewinds and rewrites without closing it is refused after a restore. | Open. The message says to close it. |
