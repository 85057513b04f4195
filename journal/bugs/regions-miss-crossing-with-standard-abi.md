# A message across a checkpoint was lost with the standard ABI of MPI 5

## Found by

A tester. Release 0.3.0 has it.

## Symptom and cause

Under regions, a program that was linked to MPICH 5's `libmpi_abi.so` had a message across a checkpoint. After a kill it ended with
status 0 and a wrong sum. librespare knew only the ABIs of Open MPI and MPICH, and installed no hook for any other library.

## Fix

A library whose name starts with `libmpi_abi`, as the standard prescribes, gets the hooks with the standard's constants.

Left, from reading the code: with this ABI, `MPI_APPNUM` is not overridden (the headers of MPICH and Intel MPI disagree on its value),
and `MPI_Finalize` keeps [MPICH's own flush](mpich-finalize-hangs-over-tcp.md).

## Cost

Such a program pays for the hooks as the others do; unmeasured.

## Test

Case `regions-miss-crossing-with-standard-abi`, with a crossing message, and with balanced wildcard receives on a derived communicator.
The latter uses libfabric. Over UCX it hung in 19 of 40 runs, and without respare in 15 of 15 on two cliques, once a
probe let a message precede its receive; over libfabric, in none.
