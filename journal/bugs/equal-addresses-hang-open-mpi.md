# Equal addresses on several hosts hang Open MPI

## Found by

The developer who measured recoveries on separate machines.

## Symptom

Every host has a bridge `docker0` with one address. Without `--interface`, the job hangs.

## Cause

Open MPI uses every interface, and connects to its own host through that address.

## Fix

The workers exchange their addresses before they start MPI. A host that shares one with another host gives Open MPI the
agent's interface as its default.

Left: behind a wrapper script that exchange follows the rank's start, so such a job needs `--mpi`, `--interface` or an
exclusion of its own.

## Cost

None.

## Test

Case `equal-addresses-hang-open-mpi`.
