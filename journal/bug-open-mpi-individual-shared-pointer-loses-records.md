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

Open. The finder proposes: Exclude the component for the lower half (append `individual` to the `^` list of
OMPI_MCA_sharedfp), or preset the result to -1 and refuse the cut if the call leaves it or reports less than this rank
has written.

## Test

Case `open-mpi-individual-shared-pointer-loses-records`, which is expected to fail.
