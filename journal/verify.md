# What `respare verify` compares

## Problem

Version 0.1 ignored a word or a byte only if it differed between plain runs. It rejected a correct
ROMS in three of four tries: a short timing such as `0.001` is often equal in three plain runs and
differs in the restored one, and the bytes of a NetCDF-4 file depend on more than its data. It also
passed programs whose results vary, since it ignored whatever varied, and it stopped comparing a text
at the first line that only some runs print. With images there can be no checkpoint calls to step through.

## Options

| Option | Result |
|---|---|
| More plain runs | A timing of `0.000` stays equal in any number of them, and ROMS's `VmSize` changes only with a restore. Not built. |
| Ignore each line that varies | Hides a wrong value beside a timing. Not built. |
| A control run with distorted clocks | Finds every dependence on time without words to recognize, but misses `rdtsc`, process ids and memory usage, and changes programs with timeouts. Not built. |
| Only the user's patterns | Exact, and kept as `--strict`. ROMS needs 8 patterns and GROMACS 13, so it is no default. |
| **Fields with evidence** | Chosen. Lines are aligned by their text without numbers and dates. A number is ignored if it varies between plain runs *and* its label or table heading shows a timing; it is assumed to be one, and listed with both values, if only its label or column shows it. Any other variation fails the check. |

A plain run precedes and another follows the restored one, so a date that differs in the restored run
differs between them too.

NetCDF is read with `netcdf-reader` and `hdf5-reader`, which need no C library at a site. If they
cannot decode a file, it is compared as bytes, which is at least as strict. `netcdf-reader` refuses to
read characters as bytes and decodes them lossily, so a character variable that is not UTF-8 takes that path.

## Trial of the recognition

Two plain `mpiexec` runs of each program of [real-models.md](real-models.md), with no pattern:

| Program | Variation that was not recognized |
|---|---|
| MITgcm, LAMMPS, Quantum ESPRESSO, CloverLeaf, mpi4py with h5py | None |
| ROMS | The order in which `mpiexec` interleaves the ranks' lines, which respare's logs per rank do not have |
| GROMACS | `DD step 79 load imb.: force 17.9% pme mesh/force 0.457`; it needs `--ignore-lines` |

## A table without a heading

MOM6 was rejected. Its stdout has a heading above its timers, but `logfile.000000.out` has only the word `time`,
which can be the model's time, then `Total runtime 4.503943` and 68 rows such as `Ocean dynamics 3.550508`. A varying line could not be a
heading, because `wall time 0.5` would then excuse an `energy` on the next line.

| Option | Result |
|---|---|
| Any varying line with a resource word starts a table | Hides that `energy`. Not built. |
| `time` is a heading | Hides every varying column of a time series. Not built. |
| Recognize the file's name | Fits one framework only. Not built. |
| **A breakdown** | Chosen. At least 4 lines directly follow a varying resource figure. Each ends with a fixed-point number in the total's column and format, between zero and the total, and nothing else in it varies. |

A result that varies between plain runs, and directly continues such a table in all these respects, is listed as a timing.
MOM6's `benchmark` case on 4 ranks then passed 3 of 3 times, with no pattern.

## Files outside the launch directory

When jobs began to publish such files where they lead, each run of `verify` overwrote the user's `RESTART -> /scratch/...`,
read its predecessor's files, and compared none of them. Refusing those writes again would reject ordinary run directories,
and copying the files after each run would still overwrite them. So `verify` creates a directory in each run's output that
stands for `/`. The real files are then inputs, exactly as the launch directory is under `--output-directory`.

## Separate verdicts

One verdict had two faults. An ocean model with exact NetCDF files got only FAILED, for timing lines that no word identified. And a wrong number with
the label "memory usage" got OK (case `verify-skips-wrong-memory-value`), since a correct restore changes a true one too.

| Option | Result |
|---|---|
| Compare such numbers like any other | Fails a correct ROMS for its `VmSize`. Not built. |
| A control run with extra memory and pauses | Cannot change every figure that a restore changes. Not built. |
| **A verdict each for data files and logs, with `inconclusive` as a third value** | Chosen. A label no longer makes a number equal; it only makes a difference inconclusive. At first that passed in a log beside exact data files. |

A log is recognized by its name, so an unknown text file gets the strict verdict. The ocean model was not run again for this.

## No guess passes

Three guesses still gave status 0: an inconclusive log beside exact data files, a number of at most three digits that looks like a timing, and a
byte within 7 of a varying one. A model's only record of a diagnostic can be its log, and a script sees only the status.

| Option | Result |
|---|---|
| A third exit status | A script that tests for 1 would take it for a pass, and 1 already means "cannot be shown". Not built. |
| Only `--ignore-lines` | Plain runs agree on different lines each time, so the patterns for ROMS would be found one failure at a time. |
| A plain run with paused ranks | It would vary whole seconds, but no CPU time or `VmSize`. Not built. |
| **Inconclusive is status 1, and `--trust-labels` takes the guess** | Chosen. The default needs evidence from plain runs for each number that it skips. A correct ROMS needs the option. |

A timing also counts as varying if plain runs differ in the same field of another line with the same words. Otherwise every program that prints
a coarse time per step would fail. A model time and a wall time with the same words, on different lines, are thus still confused.
