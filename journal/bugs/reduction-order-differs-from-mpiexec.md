# MPICH's sums differed from mpiexec

## Found by
journal; reproduced by a tester

## Symptom
The last bits differed (a) in the first four sums under regions, and (b) under images with the user's own threshold.

## Cause
respare pins the threshold, and its counters modeled only the default.

## Fix
(b) The counters follow the user's value. (a) cannot be fixed. Without the pin, a restored run would differ from an uninterrupted one, which is worse. Saved counters cannot fix it either, because a communicator has no identity across a restore of regions. One that a resumed step creates is either new, with a count of 0, or replaces one that the program had cached, with a full count, and the MPI calls are the same in both cases. A wrong guess changes the bits after a failure.

The same holds on `MPI_COMM_WORLD`. Under plain MPICH 5 with 5 ranks, eight sums of one input gave the digest `ce8d` four times and then
`ee93`. Take two programs that make those eight calls only on a fresh start. One keeps the first result as a constant, the other the last,
and after a restore each computes its constant again with one call. Their MPI calls and regions are equal up to that call, but it must
return `ce8d` to one and `ee93` to the other. So with the order of `mpiexec`, one of them changes its result after a failure, whatever
counters are saved. Only one order for all calls keeps both right.

Left: With --snapshot regions, the last bits of MPICH's first four sums on a communicator can still differ from mpiexec. They are those of
`mpiexec` with `MPIR_CVAR_POSIX_NUM_COLLS_THRESHOLD=0`: both gave `ee93 9889 fe9a 1f15` for the case's program, where the default gives `ce8d 52ed 053b d4d7`.
A stop is no remedy either, since it would refuse every program with regions and two ranks on a node, whose results are the same with and without failures.

## Cost
With a large threshold, two MPI_T writes per reduction; not measured.

## Test
The case `reduction-order-differs-from-mpiexec`. Its variant `regions` still fails; `user_cannot_override_the_reduction_order` covers (b).
