# The `-wdir` of `--mpi-launcher` is ignored

## Found by

The remainder of an earlier fix.

## Symptom

The ranks read the input of the launch directory and wrote their result there, with status 0.

## Cause

The proxy handed over its variables and descriptors, but not its directory.

## Fix

The proxy gets the launcher's own directory as an argument, and hands over any other one. On a host that lacks the
launcher's directory, the home directory and `/tmp` count as the fallbacks of `mpiexec` and `srun`. A relative program
path still starts in the launch directory, where the agents have inspected it.

## Cost

None.

## Test

Case `mpi-launcher-working-directory-ignored`.
