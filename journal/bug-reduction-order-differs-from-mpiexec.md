# MPICH's sums differed from mpiexec

## Found by
journal; reproduced by a tester

## Symptom
The last bits differed (a) in the first four sums under regions, and (b) under images with the user's own threshold.

## Cause
respare pins the threshold, and its counters modeled only the default.

## Fix
(b) The counters follow the user's value. (a) is not attempted. Without the pin, a restored run would differ from an uninterrupted one, which is worse. A fix needs the counters of call_history.rs in the hooks of regions, saved per communicator.

Left: With --snapshot regions, the last bits of MPICH's first four sums on a communicator can still differ from mpiexec.

## Cost
With a large threshold, two MPI_T writes per reduction; not measured.

## Test
The case `reduction-order-differs-from-mpiexec`. Its variant `regions` still fails; `user_cannot_override_the_reduction_order` covers (b).
