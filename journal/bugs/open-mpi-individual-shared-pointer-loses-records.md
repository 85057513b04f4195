# Open mpi individual shared pointer loses records

## Found by

Tester of clients.

## Symptom

A program writes with MPI_File_write_ordered (or _shared) while Open MPI 4 or 5 uses `sharedfp/individual`, and one
worker is killed. The hint OMPIO_SHAREDFP_RELAXED_ORDERING or OMPI_MCA_sharedfp=individual selects that component. Open
MPI should also fall back to it across nodes where fcntl locks fail (not run).

Expected: the file of the run without a kill (3,200 bytes), or a refusal of the cuts. Got: status 0, and a file that
begins with the restored step (1,920 bytes). The records of all saved epochs are overwritten.

Frequency: 4 of 4 with each library; control 0 of 2.

## Cause

`save_file` (rank/mpi-wrappers/src/file/restore.rs) trusts MPI_File_get_position_shared. This component prints
"mca_sharedfp_individual_get_position: NOT IMPLEMENTED", but the call returns success, so the saved pointer is 0, and
the reopened file starts there. The component also keeps the data of MPI_File_write_shared in per-rank side files, with
their index in the lower half, until a collective call or the close.

## Fix

The lower half gives that component the lowest priority, and removes it from `OMPI_MCA_sharedfp`. Excluding it outright would override
a site's parameter file. If it is selected all the same, by such a file or as the only one left, the cut sees that the pointer was not
reported, and is refused with that cause.

## Cost

Such programs use a slower component for their shared pointers.

## Test

The case `open-mpi-individual-shared-pointer-loses-records`.
