# A section of the colon form that began with `-wdir` became arguments

## Found by

Tester of the launch commands of workflow tools.

## Symptom

`./ocean : -wdir ice -n 1 ./seaice` ran the first program on all ranks, with status 0. The report of a job that began with `-n` had
that word as its title.

## Cause

The command was split only at a colon before `-n`, so that a program could have a colon as its own argument.

## Fix

| Rule | Verdict |
|---|---|
| Split at every colon, as `mpiexec` does | Refuses `./model 1 : 10`, which works. |
| Split only before a known option | An unknown one gives the same silent result. |
| Split at every colon if any section begins with an option, and refuse unknown options | Chosen. `./model -d : -v` now needs a script. |

Open MPI 4.1 and MPICH 4.0 both look for a relative program in its `-wdir`, and apply a variable only to its section. `PWD` follows `-wdir`
only with Open MPI, and here.

## Cost

None.

## Test

The cases `colon-form-section-options` and `report-names-mpmd-job-after-option`, and the parser's tests.
