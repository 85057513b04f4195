# `MPI_Intercomm_merge` gives other ranks after a restore

## Found by
Tester of the core.

## Symptom
With MPICH 4 and equal `high` values, the merge of an intercommunicator from `MPI_Comm_split` has another order, with status 0.

## Cause
MPICH breaks the tie with `is_low_group`, which `MPI_Intercomm_create` derives from the world ranks and the other constructors
inherit. A restore uses `MPI_Intercomm_create` for every intercommunicator. MPICH 5 has the same fault, with another rule: it
compares each rank, not the first local one, with the first remote rank.

## Fix
The image holds the flag (`merge_order.rs`). Before the merge of a derived intercommunicator the groups exchange `high` and
the flag, and equal values of `high` are replaced by the order that the flag gives.

Rejected: reading the order from a trial merge. By its source, MPICH 5 can give both groups of a split the same flag, and the
trial would then break a program that never merges.

## Cost
One `MPI_Allgather` of 8 bytes per such merge, except with Open MPI. Not measured.

## Test
The cases `merged-intercommunicator-order-changes-after-restore` and `merge-order-of-derived-intercommunicators`.
